# U1: `audit` accepted corrupt last blocks and day proofs

**Seen once by** an independent test of the operator's tools, by a model. **Confirmed** by `flipped_bit_anywhere_in_the_log_fails_the_audit`, `corrupt_day_proof_fails_the_audit_and_an_absent_one_does_not`, and by a second model on processes.

**Cause.** The audit took the start's view: the last `fdatasync` may be torn, and a corrupt proof is absent.

**Fix.** A running or killed server leaves an intact prefix of its write. So a complete frame that fails its checksum is a defect, and so is a proof file that fails its own.

**Rerun.** The second test's script gets exit status 1 for all its flips.

**Cost.** After a power loss, the audit of a server that has not started yet can fail. Its message says so.
