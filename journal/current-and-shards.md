# When a member without shards is `current`

## Problem

An operator replaces the next disk once the previous server is `current`. With pruning, that lost 14,000 of 20,000 entries ([journal-01](bugs/journal-01-wipes-in-turn-lose-pruned-entries.md)).
The state must cover shards, with these limits:

- An ordinary restart is `current` in 10 s, at any length of history, and a new server of 400 in 3 minutes. A repair can take days.
- A restoring member still votes and submits its records, or `f + 1` of them would stop seals.
- A stripe that is already lost must not keep every member from being `current`.

## How a member knows that it has lost shards

| Option | Result |
|---|---|
| Wait for the pass at each start | Two requests for each segment, so hours at a million segments in S3. Rejected |
| Any missing shard | After a change from 7 to 6 members all lack indexes, and none would be `current`, although the handover protects those. Rejected. Such shards are now `Outdated`, and no report counts them |
| A marker in `data/` after a complete pass | The first start after the upgrade waits for the pass, and a deleted store or a copy of another member's `data/` has the marker. Rejected |
| **Facts on the disk** | Chosen. Missing stripe tables show a start at a snapshot. One listing shows absent shards of pruned segments, and one header shows another member's indexes |

Either fact starts a *restoration*, which ends after a complete pass and repair. Stored entries need no shard to start one, because pruning waits for the shard.
The first version kept the restoration only in memory, on the guess that the facts would still show after a restart. They do not: on a copy of a peer's `data/`, pruning has the sampled shard rebuilt first.
The empty file `restoring-shards` now exists for as long as a restoration runs.
An unreachable store starts none, and lowers `fault_margin`. The first version also left such a member `current`, so that a provider's outage and a restart would take no server out of its load balancer.
That lost entries when the replaced disk was the store's ([fix-51](bugs/fix-51-replaced-disk-of-a-shard-store.md)). A store that is not confirmed now needs slack too.

A new member cannot be told from a wiped one by its disk, so it waits too. It has lost nothing, and the handover protects history, so this is stricter than needed.

## Slack

A seal proves `q` shards, and `d` of them decode. With `L` members that lack theirs, history survives `f` further faults if `L <= q - f - d`. A restoring member is `current` while `2 L` meets that bound,
and at most `f / 2` members have not reported. Those of 0.4.0 never report.

| Members | 4 | 7 | 16 | 31 | 100 | 400 | 1,000 |
|---|---|---|---|---|---|---|---|
| Largest `L` | 0 | 0 | 0 | 1 | 5 | 24 | 103 |

`f + 2` members with all entries are slack too. Without that rule, a federation of archives, or one that has not reached its limits, would have waited for nothing.
The reports are not in the log, so they need no change of execution. A liar can lower the margin by one, which it could also do by staying absent.

## Lost stripes

The first idea was to excuse a segment once its download had timed out. That loses entries: of four members, one holder may be down while another is wiped next.
A stripe is therefore *lost* only if the fragments that have arrived, and all indexes of the members and leaving servers that have not answered, are fewer than 256, and no peer has unsent entries.
A peer that cannot read its shard or table used to send an empty reply. It now sets `has_more`, which 0.4.0 ignores in an empty reply.

A shard was all or nothing, so one lost stripe would have cost its whole segment after enough wipes. It now has zeros for that stripe, and one further byte, by which a start sees that it is incomplete.

## What remains

- A stripe that may be on an absent server keeps the members that lack it `catching_up` until that server returns or an import restores it.
- A member whose store is emptied while it runs stays `current` until its next request to the store, at most 1 s later for a directory, and 5 s for a bucket.
