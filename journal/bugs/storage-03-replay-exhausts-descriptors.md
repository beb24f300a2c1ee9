# storage/03: a long log never opened without its snapshot

**Found by** an independent test of storage, by a model. A log of 29 GB failed every start with "Too many open files".

**Cause.** The replay wrote two runs for each snapshot and merged none, and each run held a descriptor and a mapping.

**Fix.** A replay merges after every eight snapshots, so an ordinary start waits for no merge. Two more paths had the same mistake. A rebuild starved all merges; they now go first above 96 runs.
Runs inside the replay window were merged only once, so a quiet log, whose entries all lie in the window, gained descriptors without a limit; merges of up to a quarter of the window are allowed there.

**Failed attempt.** Merging only the output of a rebuild left 98 runs in the test once entries arrived meanwhile, against 31 now.

**Tests.** `index_runs.rs`. The case holds: the log of 29 GB starts with 28 runs.

**Limit.** `audit` writes nothing, so without a snapshot it keeps its indexes in memory.

**Cost.** A full replay also does its merges; not measured.
