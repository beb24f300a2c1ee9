# X10: a burst above the links' capacity causes a few refusals

No longer shows. Found when the model began to count compact vertices, after which the test kept canonical ones.

**Test.** `bandwidth::bursts_above_the_link_capacity_cause_no_refusal` has the original options and the default encoding, and is expected to fail: seed 1 refuses 2 of 48,482 events, and the other 11 none.
50 refusals in one run are a regression.

**Cause.** Not traced. The encoding is not the cause: a shift of the random stream had the [same effect](X4-bursts-above-the-author-rates.md) with canonical vertices. The queue of such a burst is close to the admission limit.

**Since** authors [drop requests for batches in transit](daemon-09b-duplicate-batches-starve-a-download.md), the seeds 0 to 47 refuse nothing, and the test is an ordinary one again. That those copies were the cause is a guess.
