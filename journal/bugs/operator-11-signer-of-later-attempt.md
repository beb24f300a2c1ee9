# operator/11: the signer of a second attempt could not join when the first completed

**Found by** an independent test of the operator's tools, by a model.

**Cause.** Its signature could still complete the second attempt, so it must not sign commits of the first. Nothing ever ended that obligation.

**Fix.** It finishes the first attempt, and follows the log without signing. A stored commit certificate with a longer log than its plan's proves that the plan never gets a quorum, and the server
then signs again by itself. The same rule frees a signer when the others continue the old epoch. `docs/protocol.md` has the argument.

**Wrong guess.** Any certificate of the running epoch seemed to be proof enough. But after empty commits a later plan of that number has the same checkpoint, and the old signature would count for it.

**Related lead.** A faulty planner could put signers more than 16 epochs apart for good. `plan` now takes an epoch above those of the exports, and `sign --epoch` confirms a larger step.

**Tests.** `split_attempts::a_signer_of_a_later_attempt_joins_the_epoch_of_an_earlier_one`, `a_signer_completes_no_quorum_of_the_old_epoch_until_the_log_has_passed_its_plan`,
`refusals::a_plan_skips_many_epochs_only_on_demand`. The case holds.

**Cost.** The server counts toward `f` until the log has passed its plan.
