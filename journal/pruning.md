# Pruning rests on one way to fetch a sealed stripe

## Problem

Every server kept the whole log, which fills 80 GB in 19 hours at the mean load. Deleting it needs three things that the seals did not give:
a reader must get any pruned stripe, a member must regain a lost shard, and `holding` must be true. The last was not ([erase-02](bugs/erase-02-skipped-shard.md)).

## Design

One component, the stripe fetcher, returns the sealed bytes of a stripe from this disk, from one peer's entries, or from fragments. The API, mirrors, exports,
the backfill, shard repair and new generations all use it. Pruning leaves the log in the state that a join leaves it in, so it added no case to a start.

A read of the API first runs without old stripes. It fails with the position that it lacks, the API fetches that stripe, and the read runs again with it.
The stripes belong to that one reader. A cache inside the log was the other option, but the ledger's own reads would then succeed or fail by chance.

## Changes to the design

| Design | Built | Reason |
|---|---|---|
| `holding` needs the shards, and the backfill computes them | Repair is independent of the backfill, and `holding` follows a full read-back | A header says nothing about its fragments. A new member would also have downloaded all full segments first |
| `max_disk_bytes` limits `data/`, and a server without room stops sealing | It is the threshold of pruning. Only the file system's reserve stops shards and submissions | Other servers keep extending the log. If `f + 1` stopped sealing at their limits, nobody could prune, and all disks would fill 80 times faster at 400 members |
| A helper computes all reassigned indexes at once, and caches them | It computes those of one member, for each request | No cache to bound or to outdate. Joiners of one change each cost a download |
| A member repairs by a helper | After four helpers, and below seven members, it decodes the stripes itself | No guarantee then depends on a helper. At four members a shard is two thirds of the stripe |
| A server keeps the indexes since the latest complete assignment | It drops one only after it has executed a commit of the active configuration | With a lost `data/` and a surviving shard store, the replay passes old assignments that were complete |
| Requesters share one `history_bytes_per_second` | Each of five kinds of transfer has that rate | One computation for a stripe of 64 MiB would stop all old reads for 26 s. Replies to peers still pass the uplink's scheduler |
| A shard is verified every 30 days | The pass starts at a random segment, and stores no cursor | A server that restarts often still covers all shards |
| `abandoned_segments` | Not built | A stripe that no source has keeps the assignment incomplete. Changes then need `--ignore-churn-limit`, or an import |

Fragment requests are answered in jobs and not in the uplink's turn, because a read of a remote shard store can block for 30 s.

## Wrong guesses

- **A full shard store should let pruning skip its check.** Shards reach `data/` first, so only the reserve decides. The extra rule deleted a segment whose shard was damaged, after a single refused write.
- **Small segments make sealing fall behind.** Seals are sequential, so at most one segment is sealed in each commit latency, and that seemed to explain a `data/` of 234 MB
  under a limit of 26 MB. With segments of 1 MiB at 5,000 events/s it reached 390 MB. The cause was the encoder's idle priority on a saturated machine, which allowed a lag of a minute.
  It now also ends at a lag of half a replay window, and the same run peaks at 56 MB.
- **A replay window of 10,000 suits 5,000 events/s.** The generator signs a second ahead, so nine in ten events expired.
- **All seals of a simulated run can share one timeout again.** That holds unless the twin limit is 0, where a round takes 60 intervals and a seal 25 s. Voting on several unsealed segments at once would remove the exception.

## Limits

- A repair requests 16 stripes at a time from one source, and each request for fragments reads a table and a shard's header. Neither was measured at 400 servers.
- A measurement of `data/` lists all its files, so its interval grows with their number, up to 30 s.
- A segment that the backfill has decoded has no certificates. Later ones cover it.
