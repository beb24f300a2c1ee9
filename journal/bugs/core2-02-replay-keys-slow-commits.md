# core2-02: the fsyncs of `replay-keys-N` slowed commits

**Found by** an independent test of the core, by a model: 4 servers with fsyncs of 40 ms, a `replay_window` of 16,000, and 1,000 events of 500 B a second.

**Cause.** The ledger's thread replaced each file atomically, with two fsyncs for every 256th of the window.

**Fix.** The ledger writes the file in place, and maintenance syncs it when it has no other work. A torn file fails its checksum, and the start reads those entries instead.

**Failed attempt.** Without any fsync, a power loss lost old files too, and two tests of `replay_keys.rs` failed.

**Test.** `replay_keys_are_synced_by_maintenance_and_are_whole_or_absent_before`.

**Rerun.** One run each: up to 13% of submissions failed on `d7558e2`, and the slowest took 4.7 s. Now none fails, and the slowest takes under 1 s.

**Cost.** A power loss can lose the newest files, or many while the disk cannot keep up, which lengthens the next start. No format change.

**Second reading, by a model.** The fix added tests and changed none.
