# X4: the default genesis refuses bursts that the links could carry

Open. Found by a model's reading of the commits since `920c0be`: `e1e58cb` raised `round_payload_bytes` in the test.

**Cause.** The authors' rates total 2,200 events/s in that model, and the mean load is 2,400.

**Test.** `bandwidth::bursts_above_the_link_capacity_cause_no_refusal_with_the_default_genesis` has the original options, and is expected to fail: 130 of 7,797 events are refused.
