# fix-resume-02: `resume finish` archived blocks that the plan keeps

- **Found by:** an independent test of this round's fixes, by a model.
- **How it showed:** one bit of a different entry flipped on each server between `sign` and `finish`. Every `finish` archived the blocks behind the damage, so no repair could use them, and no server served 63 of 71 receipts. The manual said that the archived files could be deleted.
- **Cause:** a regression of the fix of U3: `finish` took all detached blocks of an earlier epoch for possibly void.
- **Fix:** `finish` keeps them if their last certificate has the plan's root, or the root that the server's log had when it signed the plan. `sign` records that pair of roots in `data/signed-roots`. Proofs of days after that certificate are still archived. The manual allows deleting archived files only once the server is `current`.
- **Tests:** `finish_keeps_detached_blocks_that_end_with_the_plan` and `finish_keeps_detached_blocks_that_the_signed_plan_extends`. Both fail with the fix disabled.
- **The first case, rerun:** all four logs are repaired and all 49 receipts are served. The unchanged script still reports a failure, because the servers stay at `epoch_not_started`: none could compute the epoch's first block from its damaged log. A copy that repeats `finish` on one server, as the command's message and the manual now say, passes with all servers `current`.
- **Limits:** blocks that end with any other root are still archived, also if the plan contains them: for example on a lagging server that has not signed, or if the last certificate is damaged too.
- **Cost:** one small optional file in `data/`. No change to a running server or to the protocol.
