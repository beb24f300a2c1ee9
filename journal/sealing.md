# Seals and snapshots derive from the entries, apart from execution

## Problem

Every server stored and downloaded the whole log. Pruning needs a quorum's statement that fragments are stored, and a joiner needs a state that a certificate covers.
Both must be equal on all servers, although these execute, download, restart, repair and wake from dormancy at different positions.

## Changes to the design

| Design | Built | Reason |
|---|---|---|
| The ledger copies the control state at a segment's end | A background worker replays the stored entries with its own control state | One path instead of five. The ledger's thread only starts jobs. The price is a second decoding, leaf hash and verification of descriptors |
| A stripe is encoded at once | In blocks of 256 KiB | A stripe of the largest entries has 64 MiB, and its 2,048 fragments would take 512 MiB |
| BLAKE3 paths for each fragment | One SHA-256 multiproof for a shard's fragments of a stripe | The log's vectorized tree code applies. Three separate paths take 1,056 B, and a multiproof about 320 B. BLAKE3 was not measured |
| `seal(index, generation, digest)` | The record also names the configuration and the segment's positions | A pending record is submitted again after a switch, and would attest to the old assignment. With the positions, the control state needs no list of boundaries |
| A table has only its rows | It also has the frontier before it | Tables can then extend the tree from the newest to the oldest |
| Chunks of 1 MiB | 512 KiB | That is one reply of a download |
| The snapshot is installed alone | Together with the first block after it | A snapshot ends inside a commit. Without a certificate, consensus would start at commit 1 on a log of millions of entries |
| A snapshot is used if it is smaller than the gap | The gap must also exceed the stored log, or have 16 segments | The log is one range, so an installation hides all stored history until the backfill has verified it again. Two minutes of absence must not cost that |
| A resume can void the seal of a pruned segment | No such case | A resume never shortens a stored log, and a server prunes only by seals in its own |
| Encoding runs at idle priority | Only until it has been behind for a minute | More than `f` servers without an idle core would never seal |

A member encodes at most 16 segments beyond the last seal. Otherwise a stall of sealing would add a snapshot for each segment, about 12% of the log.

## Options for the first stored position

| Option | Why not |
|---|---|
| Any number of gaps in the segments, the ID index and the tree | Every reader would handle gaps, and a proof before a gap needs the nodes inside it anyway |
| Replay keys from the entries of the last window | 770 MB of typical events, and 59 GB of the largest, against 86 MB of keys |
| One range, whose start moves up and down (chosen) | Pruning, joining and the loss of `index-manifest` end in the same state |

## Measurements

An AMD EPYC with 32 cores, shared, at a load average of 35 to 100. The time for each entry is the fastest of 30 encodings of a stripe of 4,096 entries of 214 B.

| Piece of a fragment in one block | 512 B | 1,024 B | 4,096 B |
|---|---|---|---|
| Encoding and hashing, over five committee sizes | 1.8 to 2.8 µs | 1.5 to 1.6 µs | 2.4 to 2.7 µs |
| Verifying and decoding a stripe | 19 ms | 18 ms | 28 ms |

That is one run of each in an optimized development build, so the load may explain a part of the differences.
A shard is 1.22% of its stripe at 400 members, and the table adds 0.008%.
In a real server, the encoder thread takes 1.55 µs an entry, and the history thread 0.03 µs. Latency with and without sealing was not compared.

`benchmarks/joining.py`, with four servers on a tmpfs, 6.5 million registered accounts, 30,000 events/s and a joiner's downlink of 200 Mbit/s. One run of each:

| Log | Chunks stored | Installed | `current` | Downloaded |
|---|---|---|---|---|
| 6.5 million entries | 10 s | 15 s | 51 s | 790 MB |
| 10.1 million entries | 15 s | 17 s | 54 s | 1,183 MB |

The link sets these times. A run with 12 million accounts did not finish on the loaded machine.

## Wrong guesses

- **A `seal` record is an obligation like any event.** Under a liar's endless load new records kept arriving, so three seeds never converged. The check now covers the segments that were complete when the faults ended.
- **At most three snapshots are unsealed.** A segment takes at least one commit latency to seal. With segments of 20 entries sealing fell behind, and the bound is the designed 16.

## Limits

- An installation after a long absence verifies and indexes all stored segments again, and reads of them fail until then.
- A server on a forked branch that no peer can disprove halts only [after an installation](bugs/journal-03-fork-in-pruned-history.md).
- Shards and tables are two files a segment in `data/`, which each start and each segment's end list.
