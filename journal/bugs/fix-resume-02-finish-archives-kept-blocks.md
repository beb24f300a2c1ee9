# fix-resume-02: `resume finish` archived blocks that the plan keeps

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** one bit of a different entry flipped on each server between `sign` and `finish`. Every `finish` archived the blocks behind the damage, so no repair could use them, and no server served 63 of 71 receipts. The manual said that the archived files could be deleted.
- **Cause:** a regression of the fix of U3: `finish` took all detached blocks of an earlier epoch for possibly void.
- **Fix:** `finish` keeps them if their last certificate has the plan's root, or if they end within a log of this `data/` that the plan extends. The plan names that log for each exporter, and `signed-plan.bin` for its signer. It also lists the size at which its log leaves each earlier epoch, so any server keeps blocks whose last certificate is within that size for its epoch. Proofs of days after that certificate are still archived. The manual allows deleting archived files only once the server is `current`.
- **Tests:** `finish_keeps_detached_blocks_that_end_with_the_plan` and `finish_keeps_detached_blocks_that_the_signed_plan_extends`. Both fail with the fix disabled. `finish_keeps_detached_blocks_whose_last_certificate_is_lost` and `finish_keeps_detached_blocks_of_a_lagging_exporter` failed with the first fix, which accepted only the exact root at `sign`. `finish_keeps_detached_blocks_of_an_absent_server` and `finish_keeps_detached_blocks_of_a_server_that_has_missed_several_resumes` failed with the second, which covered only exporters and signers. `an_absent_server_reattaches_no_block_that_an_earlier_resume_has_voided` checks the other direction.
- **The first case, rerun:** all four logs are repaired and all 49 receipts are served. The unchanged script still reports a failure, because the servers stay at `epoch_not_started`: none could compute the epoch's first block from its damaged log. A copy that repeats `finish` on one server, as the command's message and the manual now say, passes with all servers `current`.
- **Limits:** after a fork, a server of the shorter branch that keeps its `data/` against the manual also keeps these blocks, and halts as it would with an intact log. A faulty planner can cause the same, because the lists are unsigned. A planner that cannot read a certificate of an earlier epoch omits the ends from that epoch on, except the last.
- **Cost:** one ID and one checkpoint for each export in `plan.bin`, and 16 bytes for each epoch. No change to a running server or to the protocol.
