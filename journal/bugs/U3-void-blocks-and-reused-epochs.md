# U3: void detached blocks were reattached, and a return to a voided log reused its epoch

**Found by** a reading of the code. An independent test of the operator's tools, by a model, confirmed both on processes.

**Symptom.** An absent server with one damaged block passed `finish`, and served 30 void entries. After two resumes of epoch 1, one server of the first halted all others.

**Cause.** `finish` saw only the log before the damage, and skipped its check if the log was in the plan's epoch. `plan` took the epoch from its own server.

**Fix.** `finish` refuses detached blocks beyond the plan, and renames all detached blocks of earlier epochs to `archived-`. It compares the stored root at the plan's size in every epoch.
`plan` takes an epoch above those of all exports, and `follow` lets the other servers download the earlier epoch without deleting `epoch.json`. If no exporter has that file, `plan --epoch` selects one.

Signers that had lost `epoch.json` and `signed-plan.bin` also planned their signed epoch again, although `data/` records it. Exports and plans now count that record, and the epochs of the chain's certificates.

**Open.** If every participant has lost all of these, its files equal those from before the first resume, so any rule gives the same epoch. Two resumes of one epoch are a fork, and halt like one.
Only a clock or chance could tell the two apart. There are about 9,000 epochs, so a clock would have to tick weekly, and a second resume usually follows within hours. A random epoch is as often below the first one, whose receipts would then stop commits.
Expected to fail: `servers_that_have_lost_every_record_of_an_epoch_plan_a_new_one`.

**Tests.** `refusals::an_absent_server_reattaches_no_voided_block`, `a_return_to_a_voided_log_takes_a_new_epoch`, `finish_refuses_the_log_of_another_plan_of_its_epoch`, `signers_whose_homes_have_lost_the_signed_epoch_plan_a_new_one`.
Copies of both scripts hold, with `--discard-after` for their voiding resumes.

**Cost.** An absent server with a damaged block downloads the log from that block on.
