# X4: the default genesis refuses bursts that the links could carry

Open. Found by a model's reading of the commits since `920c0be`: `e1e58cb` raised `round_payload_bytes` in the test.

**Cause.** The authors' rates total 2,200 events/s in that model, and the mean load is 2,400.

**Test.** `bandwidth::bursts_above_the_link_capacity_cause_no_refusal_with_the_default_genesis` has the original options, and is expected to fail: two of its 12 seeds refuse about 140 of 7,700 events.

**Both tests hold only for some seeds.** After a shift of the simulator's random stream, the plain `bursts_above_the_link_capacity_cause_no_refusal` had 39 of 48,548 events refused in one of its 12 seeds,
and none of the 12 seeds of the test above had a refusal. That shift was not kept.

**Failed attempt.** A share of 0.54 of the link for replies, in place of 0.42, passes that test. But faulty authors get the same rate, and four tests of attacks then fail:
`flood-within-rules` has 7.5% refused where 1% is allowed, a slow downlink has a p99 of 5.6 s, and two tests of partial batches miss their limits.
The author rate is the bound on that attack, so a fix needs a rate that depends on the author's behaviour.

**Rejected.** Authors could use the sixteenth of the rate that they leave as a margin. With a `round_payload_bytes` that is higher by that much, the test's 12 seeds have no refusal, but only because queues hold 3 s of the excess.
Over 40 s, seed 0 still refuses 3.3%, against 7.4%.
