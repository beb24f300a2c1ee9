# X4: the default genesis refuses bursts that the links could carry

Open. Found by a model's reading of the commits since `920c0be`: `e1e58cb` raised `round_payload_bytes` in the test.

**Cause.** The authors' rates total 2,200 events/s in that model, and the mean load is 2,400.

**Test.** `bandwidth::bursts_above_the_link_capacity_cause_no_refusal_with_the_default_genesis` has the original options, and is expected to fail: 130 of 7,797 events are refused.

**Both tests hold only for some seeds.** After a shift of the simulator's random stream, the plain `bursts_above_the_link_capacity_cause_no_refusal` had 39 of 48,548 events refused in one of its 12 seeds,
and none of the 12 seeds of the test above had a refusal. That shift was not kept.
