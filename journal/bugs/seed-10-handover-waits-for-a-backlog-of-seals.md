# seed-10: after an erasure, a handover waits for the backlog of seals

Fixed. Found by simulator seeds 4000206048, 4000423091, 4000423647, 4001006308 and 4001017555, which a model ran and traced. The assignment of a change of members stays incomplete until the timeout. Commits and seals continue.

**Cause.** Once any segment has a second seal, a member submits `holding` only after it has recorded the latest seal before the change (`Pass::required_seal` in `shard_repair.rs`). Otherwise it could verify a replaced generation.
A member records a seal when its encoder passes that seal's records, which lie near the end of the log. The encoder stops 16 segments beyond the sealed ones.
So the handover waits until the backlog at the change is sealed, at one segment for each commit ([seed-08](seed-08-one-seal-for-each-commit.md)). The liars only cause the backlog.

**Evidence.** On `11429d7f`, temporary output of the terms of `has_verified_history` showed an unrecorded `required_seal` in all five seeds. Seed 4001006308 passes on that commit.
Seed 4000423647 has 49 unsealed segments at its timeout of 232 s, but had about 400 at its change. Its members record the required seal when 441 segments are sealed, seven after the timeout. The assignment is complete at 238 s.
A second convergence check of that seed was stopped after about three CPU minutes without a result, so its later goals are unverified.

**Real settings.** The backlog needs the load of seed-08, or an earlier outage of sealing. Leaving members stay `leaving`, and changes beyond the churn limit wait.

**Fix.** While the encoder waits for seals, a `SealScanner` applies the later entries to a copy of its control state, and records their seals. The encoder has then stored all sealed segments, as pruning requires.
The joiners of [check-01](check-01-no-join-during-a-sealing-backlog.md) get their tables and old reads the same way. Dropping the condition was no option, because `holding` could attest to replaced shards.

**Cost.** The entries of a backlog are decoded once more, on a history thread.

**Test.** `orders::an_earlier_erasure_does_not_delay_a_handover_during_a_backlog_of_seals` has no liar. Its handover lasted 34 seals, and that of its control without an order 1.
