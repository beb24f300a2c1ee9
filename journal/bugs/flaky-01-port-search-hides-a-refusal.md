# flaky-01: busy ports hid the refusal of a cluster that is too large

Fixed. A model found it by reading, after `up_and_down_refuse_invalid_arguments` had failed at random.

**Cause.** `cluster up --servers 1024` searched for 2,048 consecutive free ports among 10,752 before it checked the memory. A few other clusters leave no such range, so the command blamed the ports for a cluster that could never run.

**Fix.** The search and the probes follow the check of the memory.

**Test.** That test now reserves every 63rd block of ports. It fails with the earlier order.
