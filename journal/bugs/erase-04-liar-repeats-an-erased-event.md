# erase-04: a liar that repeats an erased event keeps its body in the write-ahead logs

Open. Found by simulator seed 4000051813, which a model ran: 200 s after the faults, `wal-0` of server 0 still had an erased body.

**Cause.** The liars of that seed fill their batches with earlier events. A member stores each batch before it acknowledges it, and only execution recognizes a duplicate.
The body leaves with those rounds, and returns with the next batch. No segment gets it again.

**No fix is possible.** A liar that has the body can sign a new event of its own with the same bytes. No order names that event, so every member must store it, even in its segments.
What remains is to stop the copies with the old ID, and each way to do that costs more than it gains:

| Option | Why not |
|---|---|
| Store the batch without that body | An acknowledgement promises the batch's bytes, whose hash the vertex names. After a restart of its holders nobody could supply an ordered batch, and commits would stop |
| Do not acknowledge the batch | Honest servers propose the event too: one that lacks the order, and any relay to which the liar forwards it. The liar could so keep every batch of a server of 0.4.0 from being ordered |
| Encrypt the write-ahead log | The key would be on the same disk |

The copy also [outlasted the liar's last batch](journal-05-late-copy-in-a-recycled-file.md), which is fixed.

**Test.** `orders::an_erased_body_leaves_the_write_ahead_log_while_a_liar_repeats_its_event` is expected to fail, and requires that no other file has the body. Its control has no liars.
The convergence check still searches the write-ahead log. At its deadline, `simulate --allow-known-issues` stops the liars that it sees sending an erased body, and every copy must then go.
Seed 9314100478 showed that this needs no special behaviour: an excluded equivocator proposes its unordered batches again for as long as its exclusion lasts.
