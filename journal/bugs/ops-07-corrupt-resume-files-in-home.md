# ops-07: one flipped bit in `epoch.json` or `signed-plan.bin` locked a server out

**Found by** an independent test of the operator's tools, by a model.

**Cause.** `epoch.json` had no checksum, and a higher epoch in it discards the write-ahead log. Every step failed on an unreadable `signed-plan.bin`, which has no second copy.

**Fix.** `epoch.json` has a checksum from version 2 on. A file of version 1 stays unprotected until the next step rewrites it, and the refusal of `finish` names the way out.
An unreadable `signed-plan.bin` is ignored with a warning, because `epoch.json` holds the epoch and the size of a plan that still binds the server.

**Tests.** `no_flipped_bit_changes_the_state`, `refusals::a_corrupt_signed_plan_blocks_no_step_and_still_binds_its_server`. Both scripts hold.

**Cost.** The previous release cannot read a home that this one has resumed.
