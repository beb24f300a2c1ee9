# K2: a quorum that ignored a refusal voided receipts in a resume

**Found by** the second reading of `journal/resume.md`. An independent test of the operator's tools, by a model, showed it on processes.

**Cause.** `sign` and `finish` checked only the server's own records, and nothing counted the servers that could still vouch for the log.

**Fix.** Both check every export in the directory, as `plan` does. Exports and signatures say whether the server has lost its disk. If at most `f` participants are intact and a server is absent,
the lost and the absent ones are a quorum and may have certified more: `plan` and `finish` then refuse, also if that export is withheld. `--discard-after` is the only way past a refusal.

A `data/` that its stamp shows to be a copy counts as lost too. At first it did not, so two restored backups voided a receipt without a refusal.

**Rejected on paper.** A refusal whenever one participant has lost its disk and one server is absent would catch a liar beside a lost disk. It would also refuse the ordinary resume
without one of two wiped servers, and would still miss two undetected copies.

**What remains.** Servers that lie, or run on old copies that they cannot detect ([K1](K1-old-copies.md)), can resume without the only intact signer of a certificate. No fix exists. Take four servers, and two runs:

1. All four certify position 1. Server 0 then crashes for good, and the others stop.
2. The same, except that servers 0, 2 and 3 certify position 2 while server 1 is stopped. Servers 2 and 3 are then rolled back to snapshots of their machines from the end of run 1, or lie that they are.

Servers 1 to 3 have the same files and no message from server 0 in both, so every program acts alike in them. Run 1 has one fault, and a quorum of operators must be able to resume it.
That resume voids position 2 in run 2. A refusal in both would make every resume and upgrade depend on all `n` servers, or on an option that operators pass in both runs.
Only evidence from outside the three machines separates the runs: server 0's export, or the client's receipt. Nor can the void receipt be made to fail: it verifies offline, from a genesis file that does not change.

**Tests.** `refusals::lost_disks_resume_without_a_possible_last_signer_only_on_demand`, `a_late_export_with_uncertified_entries_stops_signers_with_a_lost_disk`.
`restored_homes::detected_copies_count_as_lost_disks`. `old_copies_that_resume_without_the_newest_server_keep_its_receipts` shows the remainder on copies without stamps, and is expected to fail. In the case, `plan` refuses. In a copy that overrides that, `sign` refuses.

**Changed tests.** Two tests of `lost_disks::` resume from one intact server beside an absent one. They now expect the refusal, and pass its option.

**Cost.** `sign` and `finish` read the exports that are present. Such a resume needs the option on each server. A moved home counts as lost until its server has signed again.

**Rerun after the fixes of ops3-01.** `plan` refuses the case. After an override there, `sign` refuses on all four servers.

**Clients' evidence.** The steps now refuse to void a receipt that a client has presented to a server or sent to an operator ([clients-evidence.md](../clients-evidence.md)).
