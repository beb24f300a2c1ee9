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

## One rule for stamps

Release 0.3.0 added stamps, and then a flag for each installation that they stopped. Each flag guessed from the previous start whether a home is rebuilt on purpose, and each guess let some rollback pass:
a snapshot in a rebuilt home has the files of a container's restart ([ops4-03](bugs/ops4-03-suspected-copies-confirm-each-other.md)). Only the operator knows the difference.
So the flags are deleted. `data/` is confirmed if both stamps are the files that the server wrote last, and the operator states anything else with `confirm-intact` or `confirm_intact`.

| Change | What it closes by itself | Its cost |
|---|---|---|
| A missing, copied or unwritable home stamp needs `f + 1` confirmed peers | ops4-03, and snapshots beside read-only or rebuilt homes | Containers need the setting |
| The command and the setting | core2-03, fixtest10-01 | A false statement voids receipts. Both refuse a rollback that the stamps prove |
| A home without stamps needs all peers, and gets stamps only once it signs | Backups from 0.2.0 beside an absent server; ops7-01 | An upgrade from 0.2.0 waits for all servers, or for the command |
| `data/` of format 2 or 3 is a copy if every file was created after its last modification, or if its stamp has recorded a later format | Such backups on all servers, or extracted over an upgraded home | 30 lines, for data of 0.1.0 and 0.2.0 only |
| `init` writes both stamps, and a copy from before the first start is no exception | A second log from such backups of all servers | Founders who copy their homes run the command |
| Each confirmation starts a new series | The original of a confirmed copy passed for the newer one | None |
| The stamp holds its record twice, with checksums | start-02 | About 500 bytes |
| `cluster up` refuses a copied cluster | K1 for development clusters | One command |

Rejected on paper:

- A checksum alone. It detects the flipped bit, and the sole server still stops.
- Requiring the command for every home without stamps. It needs no modification times, but stops every upgrade in place from 0.2.0.
  So `cp -r` backups of 0.2.0 still start once all servers answer: on four processes, three of them beside an intact server that had stopped at the backup voided a receipt.
- A setting that overrules everything. A home that has recorded another `data/` knows better.

An independent test on four processes, by a model, found two mistakes in the first version:

| Mistake | Effect | Fix |
|---|---|---|
| Any home without both stamps passed for an upgrade | Three backups that omitted `stamp.json` voided a receipt | The first opening of format 2 or 3 records the upgrade in the stamp of `data/`. Any other home has lost its stamps |
| A home with `confirm_intact` started a new series, which it could not keep | In read-only homes a replaced volume stayed unconfirmed, and the second replacement stopped commits. Overlays of stamped homes stopped at their third start | With the setting, a renewal continues the home's series |

## The wait for absent servers

| Wait | Verdict |
|---|---|
| 2 s | Shorter than one pause between dials of 400 servers, which is up to 6 s |
| 10 s. Chosen | Covers that pause, a link and a reply |
| 20 s or more | A large federation always has an absent member, so every restart of all servers pays the whole wait. The limit for that restart is 30 s |
| No limit | One dead server blocks the restart |

In the fault simulation, 13 of 13 restarted servers save an event after 0.31 s, and 9 of 13 after 10.32 s. Three of four processes were `current` after 10.3 s.
A federation with exactly `f` absent servers also pays the wait when two others restart together.

The simulator keeps 2 s before a server's first round, so that scenarios with a silent liar keep their timing. A wrong guess: tying that to a server's first process.
The model starts a server late by crashing it at time 0, and two latency tests then measured the wait.

## What remains

More than `f` old copies with matching stamps that reach no newer server for 10 s still fork the log. No rule can tell that from a restart beside `f` crashed servers.
A recovered server has also lost the batches that it acknowledged, so for progress it counts toward `f` for `gc_depth` more rounds. That is documented and not enforced.

## Homes without stamps need the command too

The comparison of file times, and the rule that unstamped homes confirm each other once all answer, were wrong. An independent test by a model restored
`cp -r` backups of 0.2.0 on every server. Those have new modification times, so the log continued and a receipt became void with default settings.
No file distinguishes that case from an upgrade in place. So both rules are deleted, with the class of suspected copies in consensus.
The cost is one `confirm-intact` on each server in an upgrade from 0.1.0 or 0.2.0. Homes of 0.3.0 have stamps, and need none.
