# Old copies of disks

## Problem

Two of four servers were restored from copies and started with a third that had been down. They answered each other's recovery requests before the fourth, 100 ms away, which had everything.
The log forked: two certificates for one commit, contradicting receipts, and no server halted. That exceeds `f`, but restoring backups together is what operators do after an outage.

## Options

| Option | Verdict |
|---|---|
| Wait for all `n - 1` replies | Rejected on paper: one dead server would block every restart |
| A counter outside `data/` | Rejected on paper: a copy of the machine rolls it back too |
| Wait 2 s beyond the first `q - 1` replies, and act on later ones. Chosen | It prevents the fork if a newer server is within about 400 ms |
| Compare logs on each new link, and halt on a proven fork. Chosen too | It ends a fork that the wait has missed |

A server that joins `q - 1` signing peers does not wait, so the cost is up to 2 s, and only when servers start together while one is absent. The wide-area model has no restarts,
so this was tested in the fault simulation: without the wait, `old_copies_and_an_absent_server_wait_for_a_distant_server_and_do_not_fork` fails.
`a_fork_halts_both_sides_until_operators_resume_one` pauses the newer server, forks real processes, and shows the halt.

Two further rules came with it. A recovering server answers no recovery request, or wiped servers would confirm each other and start a second log. And only the write-ahead log
decides whether a disk is stale: damaged entries had counted too, so one flipped bit on each of `f + 1` servers stopped commits permanently.

## What remains

More than `f` old copies that reach no newer server for 2 s still fork the log. No rule can tell that from a restart beside `f` crashed servers.
A recovered server has also lost the batches that it acknowledged, so for progress it counts toward `f` for `gc_depth` more rounds. That is documented and not enforced.
