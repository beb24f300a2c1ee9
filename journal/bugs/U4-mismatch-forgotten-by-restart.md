# U4: a restart forgot a `checkpoint_mismatch` halt

**Suspected by** an independent review of the code, by a model. **Confirmed** on ledger machines with the real store:
`a_checkpoint_mismatch_survives_a_power_loss` gives one server a different commit, and failed because the restarted server ran again. It was
not shown on processes, which offer no way to cause a mismatch.

**Cause.** The halt was only in memory.

**Fix.** Every halt on contradicting results is written to `data/halt` with its epoch. The server reads the file before it starts consensus.
A resume ends the halt. If the write fails, the server still halts, and logs that it must not be restarted.

**Cost.** A defect that halts more than `f` servers now needs their operators to delete that file after the repair.
