# ops-52: a snapshot replaced another branch, and a resume voided it without consent (partly open)

- **Found by:** an independent test of the operators' tools, by a model. Release 0.4.0 has it too.
- **How it showed:** three servers issued receipts on a fork, and a server with a longer, pruned branch returned. All three installed its snapshot. Nobody reported the fork, and a resume voided those receipts without `--discard-after`.
- **Cause:** a pruned peer had no root at the other log's size, and so sent none. The [comparison after the installation](journal-03-fork-in-pruned-history.md) needs the stripe of the replaced head, of which only that server had a shard. No step of a resume saw the uncompared head.
- **Fix:** (a) when a link opens, a pruned peer proves its root at the end of the previous stripe, which its tables give. A fork before that halts both branches, several round trips before a snapshot could arrive. (b) An uncompared head is the server's own evidence, so `plan` and `sign` refuse.
- **Tests:** `a_pruned_branch_replaces_no_log_that_differs_in_a_complete_stripe`, and `a_server_refuses_a_plan_until_it_has_compared_the_head_that_a_snapshot_has_replaced`.
- **Cost:** one proof when such a link opens. A server that stops just after an installation must run again before it signs a plan. If its stripe is lost, it needs `--discard-after` although there may be no fork.

**Open.** If the logs differ only in the last, incomplete stripe of the shorter one, and that stripe of the longer one is lost, the snapshot still replaces the shorter log, and nobody halts.
No server has the entries that would tell this fork from a log that only lags. The old copies stop the commits, and the resume refuses. `a_pruned_branch_replaces_no_log_that_differs_only_in_a_lost_stripe` is expected to fail.

| Option | Verdict |
|---|---|
| Install only if `f + 1` peers have the longer log | Rejected on paper: after a rollback, the old copies must download from the one server that has it. They could only delete `data/`, with the last shards of earlier history |
| Install nothing soon after having been `current` | Rejected on paper: a timer, which a pause or a restart defeats |
| Compare the replaced log with the tables after the installation | Rejected on paper: it finds the same forks as (a), but after the branch is hidden |
