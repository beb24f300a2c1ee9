# review/02: a restart signed the proof of a day that a resume had voided

**Found by** an independent review of the code, by a model, which showed it on processes.

**Symptom.** If a quorum restarted, the day ended with a proof of another seed, and the log failed its audit for good. If `f + 1` did, the day never ended.

**Cause.** The stored proof and the stored chain were trusted by their day's number.

**Fix.** Both count only with the seed that the log gives, and so does the counted time. `finish` also archives the proofs of days beyond the log, so that no server serves them.

**Rejected.** A check of the seed in `check_day` would halt every server of a log that already has such a day.

**Test.** `epochs::a_restart_uses_no_proof_or_progress_of_a_voided_day`, which failed before. Copies of both cases hold. They pass `--discard-after`, and put the archived proof back.

**Cost.** A restarted server signs no day end while the previous `day_end` entry is corrupt.

**Rerun after the fixes of ops3-01.** Both copies hold. Their set-up also deletes the home's stamp when it empties `data/`.
