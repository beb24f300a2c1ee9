# limit-14: a follower under load pruned nothing, filled its disk and halted (fixed)

- **Found by:** an independent test by a model, with 0.5 cores at 20,000 events a second.
- **Cause:** a server that is short of CPU time paused its encoder for 49 times each job's duration, which allows about 6,000 entries a second. Pruning needs the encoder's snapshots, seals and shards.
- **Fix:** an overdue encoder does not pause while this server's pruning waits, or while it works on an unsealed segment as a member. Otherwise more than `f` such servers would stop pruning for all.
- **If the CPU time does not suffice:** on a full disk the server fetches the newest sealed snapshot, and continues after it. It then prunes without shards, and restores them once it has room.
- **Rejected:** only recording the seals earlier. Pruning would then wait for shard repair, which encodes the same stripes, in bursts and a second time.
- **Cost:** such a follower spends the encoder's 1.5 to 3 µs on each entry.

**Tests:** `pruning::a_server_that_is_short_of_cpu_time_*`, `pruning::sealing_waits_for_no_pause_*` and `pruning::a_full_disk_is_pruned_*`.
