# Check of the promises of release 0.4.0

A model that had written none of the code listed the promises, recorded what clients sent and received while real processes failed, and checked the record.
[Earlier checks](promise-check.md) cover the releases before it.

## Method

The recorder and the checker are Python programs outside the repository. They follow `docs/formats.md`, and have their own encodings, Merkle tree, account rules, chain of configurations and BLS verification.

Each server has a network namespace and an ext4 volume of 400 MB. A run has 4 to 10 founders, days of 1.5 to 3 s, segments of 32 to 128 KiB and a replay window of 2,000 or 4,000.
Most servers prune all that they may, and in most runs none is an archive. Shards and exports go to `data/`, to a directory or to MinIO.
The load is 200 or 400 events a second with retries and near expiries, and about 150 reads a second. `rampart submit`, `rampart tail` and the TypeScript client run beside it.

| Concurrent schedule | Steps |
|---|---|
| Faults of one server | Kills, pauses, power loss, a full disk, slow fsyncs, a CPU limit, cut, lossy and slow links |
| Faults of one disk | A wipe, old copies with and without stamps, a peer's copy, a partial restore, and damage to up to 20 files of one of 28 kinds |
| Faults of all | Kills, power loss, partitions, and an outage of the object store |
| Liars | Up to `f`, each with one to three of 25 behaviours |
| Operators | Additions, removals, replacements, key rotations, parameters and a new mirror. Or an upgrade from 0.3.0, or to a later protocol version by the members' policies |
| Erasures | Orders of old and new entries, orders with one key or a wrong ID, and `rampart erase` on one server |

Liars and lost disks together stay within `f`. An odd seed keeps all faults within `f`, and also checks the latency.

## Promises

| Subject | Promise | Check of the record |
|---|---|---|
| Saved (P1) | A receipt survives `f` liars and a power loss of all others, also once its segment is pruned | Every receipt, proof and root equals the one computed from the final feed, which every honest server must serve from position 1 |
| One order (P2) | One entry for each position, one position for each event, inside the replay window | All pages, streams, matches and status roots agree; one checkpoint for each commit index |
| Verdicts | They follow from the accounts' ages and the parameters of that position | A replay |
| Days (P3) | No day is skipped or shorter than its minimum, and each has a proof | Every day certificate under its configuration; each signer's labels bound the duration; every digest, and every fifth chain |
| Latency (P4, P6) | Within `f` faults, a healthy server saves within 5 s and refuses nothing. After any faults all servers become `current` unaided | Odd seeds; a timeout of 45 s after each phase of faults |
| Labels (P5) | `current`, `staleness_ms` and 404 are true, and no position falls on an intact disk | Each label against all earlier replies of all servers |
| Memory (P7) | It is bounded | The peak only |
| Outcomes | A refused or expired event is absent, a pending one is saved unless its server restarts, and a retry gets its position | Each attempt against the feed. Positions before `first_indexed_position` are exempt from the last |
| Accusations | No honest server is banned, excluded, halted or crashes | Logs, statuses and exit codes |
| Followers | A follower keeps all of the above | The same checks, under CPU limits |
| Mirrors | A mirror serves the same log with true labels, and relays submissions | The same checks, also with lying upstreams and disk faults |
| Snapshots | A new or wiped server becomes `current` without the pruned entries, and executes like the others | Its replies and its `audit` |
| Pruning | Sealing follows the log, and old reads have proofs. A wiped member restores its shards before its status says so | The final status; pages of pruned positions; the shard files |
| Stores | An outage stops no commit, shards follow the setting, and an export has every sealed entry | `storage verify`, and `audit --history` from genesis |
| Stubs | A rejected body is never served, and every body that nobody erased is | Every entry of every reply |
| Orders | A threshold of keys approves, and the grace period passes. No reply after the approval has the body, and at the end no file or object has it | A replay of the orders; a search of all volumes, buckets and exports |
| Local erasure | That server serves the stub, and the others the body | The replies after the command has returned |
| Filters | A page has exactly the matches between `from` and `next`, in either order | The same filter over the final feed |
| Member changes | Each configuration has one successor, which a quorum of its members signed. A passed change completes, and a leaving server reaches `removed` | Every chain from the genesis; 100 certificates a run; a timeout of 60 s after the faults |
| Vote policies | Members vote for a version that enough of them run | The upgrade activates without a manual vote |
| Upgrades | Data of 0.3.0 opens whole, also after a power loss in its migration. Mixed versions keep committing | The same checks across the upgrade |
| Evidence | A certificate of the log halts nothing | Two are presented each second |
| Feed cursors | A cursor of one client resumes the other without a gap, also on pruned history, and fails after a rollback | The two feeds alternate; a resume that voids entries |
| Resume | Fewer than `q` lost disks void nothing. A voided order's bodies stay erased, and repeating it lets sealing continue | Old copies on `f + 1` servers and on all |

The self-test plants 39 violations in a clean record, and the checker reports all of them.

## Findings

| Finding | Change |
|---|---|
| **Lost entries.** The manual counted a wiped server as recovered once it was `current`. Of four servers that pruned, three were wiped in turn under that rule, and about 14,000 of 20,000 entries were lost. Waiting for their shards lost none | The guarantees and the guide now name that condition, and so does the cause `repairing_shards` |
| No server could join while sealing was over 16 segments behind | [check-01](bugs/check-01-no-join-during-a-sealing-backlog.md) |
| A copy of another server's `data/` never sealed, pruned or served old entries | [check-02](bugs/check-02-copy-lists-a-foreign-store.md) |
| An enacted order left a body in the incomplete backfill of a joiner that had lost power | [check-03](bugs/check-03-erased-body-in-an-incomplete-backfill.md) |
| After a partial restore, a server took the vertices of an earlier configuration for equivocations of honest members | [check-04](bugs/check-04-restored-file-mixes-two-dags.md) |
| An archive never repaired damaged entries that all its peers had pruned | [check-05](bugs/check-05-no-repair-of-pruned-entries.md) |
| After a restart, `missing_shard_count` is 0 until the shards have been checked | Fixed after the last run: [check-06](bugs/check-06-shard-count-after-a-restart.md) |

Two small errors remain. For up to a second after a start, `membership` in the status has zeros, and a member whose keys are not in the genesis logs the cause `joining`.

## Runs

The machine was shared, with load averages of 55 to 250 on 32 cores. A seed fixes the draws but not the timing, so a rerun is a similar schedule.

| Commits | Runs | With liars | Faults | Entries | Replies | Configurations | Erased bodies | Failed runs |
|---|---|---|---|---|---|---|---|---|
| `f63be6a0` to `2c8dc030` | 67 | 25 | 1,608 | 987,889 | 1,215,395 | 399 | 3,137 | 17 |
| `40ecc347` | 15 | 8 | 316 | 229,767 | 263,028 | 66 | 589 | 2 |
| `ebd44731` | 7 | 3 | 80 | 97,012 | 106,873 | 26 | 210 | 0 |

No run broke P1, P2, P3 or P5 within the documented faults. A server became a follower in 24 runs. Runs of 1, 2 and 3 founders are included, one each.

Six of the first 17 failures are check-01 to check-06. The other eleven were errors of the recorder, or documented behaviour that the checker now excuses:

- The 10 s wait of a first start, the closed links of a rotating member, the log line of a full disk, and a removed server that is not `current`.
- A pending retry from before a joiner's first position (N3). In two runs that explanation was inferred, because the record was gone.
- An `audit` that reports damage which the schedule did to an older snapshot or to a certificate.

The two failures on `40ecc347` were not rerun:

| Seed | Violation | Explanation |
|---|---|---|
| 17 | Sealing was 19,600 entries behind at the end | One segment is sealed in each commit latency, and this run filled three a second. Default segments take over 30 s at peak load |
| 17 | 18 events took over 5 s; the ten that were listed took 5.3 s, in one request to a new member beside `f` faults | **Not traced** |
| 19 | Two of four members were `no_quorum` at a switch, and one event was refused | A rotation closes that member's links, and another member was down |
| 19 | One event stayed pending for 8 s on a server that had installed a snapshot | **Not traced** |

On `2c8dc030`, `benchmarks/load.py 100 5000:20` saved 4,966 events a second with a p99 of 488 ms, and had no refusal, unknown outcome or violation.

## Scripts of the bugs of 0.3.0

| Bugs | Commit | Result |
|---|---|---|
| repair-01 | `40ecc347` | Passes: repaired in 1.4 s. The script was adapted to segments, and keeps rejected bodies |
| resume-01, ops4-03, K1 with file backups | `40ecc347` | Pass: commits stop, and none of 20 receipts is void. The set-up now runs `confirm-intact` |
| feed-01, import-01, leak-01, report-01 to report-05 | `40ecc347` | All eight pass unchanged |
| overload-01 | `c92aebb2` | Passes: 42,000 to 52,000 saved a second while 100,000 are scheduled, of which the client skips a third or more. A second client waits at most 0.51 s |
| start-01, with the default payload limit only | `c92aebb2` | Passes: after a pool of 659 MB, a restart is `current` in 1.5 s with a peak of 95 MiB |

## Not checked

- More than 11 members under faults, default segment sizes, latency at peak load, and memory over a long run.
- Flooding liars, lies at the HTTP API, liars during an upgrade, and liars or member changes during a resume.
- Cancelled orders and proposals, the policies `vote_absent_days` and `vote_with`, conflicting evidence, forks, and `storage import`.
- Pruning after an upgrade from 0.3.0, whose segments are too large for these runs. Upgrades from 0.1.0 and 0.2.0 under load.
- The protocol upgrade after `c92aebb2`. S3 stores other than MinIO, torn sectors, and changed clocks.
