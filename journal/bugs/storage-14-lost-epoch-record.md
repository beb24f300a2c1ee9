# storage/14: a write-ahead log that lost its only `Epoch` record lost its epoch

**Suspected by** an independent test of storage, by a model. **Confirmed** on the memory disk. It takes two damaged pages in the first group of an epoch, before a second segment exists.

**Cause.** Only the first group of a segment named the epoch. Without it, a start in a later epoch took the log for an old copy and erased its intact records, and one in epoch 0 took it
for a log of the legacy rules. The server always knew that it must recover: on processes, in epoch 0, it recovered and became `current` on `d7558e2` too.

**Fix.** Every group repeats the record. Groups of earlier releases stay as they are until they are pruned.

**Test.** `loss_of_the_first_group_of_an_epoch_keeps_the_epoch`.

**Cost.** One small record and one copy of the record list in each group commit. No format change.
