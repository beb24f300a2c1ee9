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
| After a restart, `missing_shard_count` is 0 until the shards have been checked | **Open:** [check-06](bugs/check-06-shard-count-after-a-restart.md) |
