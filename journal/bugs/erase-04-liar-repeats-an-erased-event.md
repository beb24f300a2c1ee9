# erase-04: a liar that repeats an erased event keeps its body in the write-ahead logs

Open. Found by simulator seed 4000051813, which a model ran: 200 s after the faults, `wal-0` of server 0 still had an erased body.

**Cause.** The liars of that seed fill their batches with earlier events. A member stores each batch before it acknowledges it, and only execution recognizes a duplicate.
The body leaves with those rounds, and returns with the next batch. No segment gets it again.

**Not fixed.** A member that refused such a batch would still have to fetch and store it once others have ordered it. And a liar can put the same bytes into a new event of its own.

**Test.** `orders::an_erased_body_leaves_the_write_ahead_log_while_a_liar_repeats_its_event` is expected to fail, and requires that no other file has the body. Its control has no liars.
The convergence check still searches the write-ahead log, so such seeds fail.
