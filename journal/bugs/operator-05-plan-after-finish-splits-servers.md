# operator/05: planning again after a refusal split four intact servers between two epochs

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Two servers had finished attempt 1. `plan` reported that all four could sign attempt 2, two did, and no step joined the halves.

**Cause.** `plan` counted an export of a later epoch as ready, although that server cannot replay the earlier epoch's vertices. Signing was irreversible (operator/01).

**Fix.** `plan` refuses an export whose log is in a later epoch, and names `finish`. A refusal of `sign` says so if a quorum has signed. `finish` accepts a server's further
uncertified commits if `q` signers have intact disks, because no certificate of them can then exist. If the two attempts race, the signers of the second still finish the first (operator/11).

**Tests.** `split_attempts::no_plan_starts_from_an_epoch_that_another_server_has_left`, `refusals::a_late_server_with_uncertified_entries_joins_a_quorum_of_intact_signers`. The case holds.

**Cost.** None beyond operator/01.

**Rerun after the fixes of ops3-01.** The case probes on copies of `data/`, so `plan` rightly refuses three detected copies beside an absent server. With their stamps deleted, the upgrade completes with every receipt.
