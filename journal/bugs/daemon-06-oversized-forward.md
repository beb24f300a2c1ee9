# daemon/06: a network delay left servers with slower uplinks unable to propose events

**Found by** an independent test of the daemon, by a model. After a delay of one second, 160 KiB stayed queued on up to three servers without load.

**Cause, fix, tests and cost** are those of [history/04](history-04-oversized-forward.md).

**Rerun.** On one core, the case failed in 4 of 5 runs before the fix, and held in 5 of 5 after it.
