# Segments of self-describing records

## Problem

Format 4 checksummed frames of 32 KiB, and stored no position with an entry. After a frame was damaged on every server, the repair had to find entries by their looks
and guess their order. Event bodies could imitate entries, and all-zero signatures defeated the search for good. Each fix added another heuristic.

A record now names its position and has its own checksum and a keyed tag. A peer sends exactly what it has intact, and nothing is inferred.

## Changes to the paper design

| Design | Built | Reason |
|---|---|---|
| A repair rewrites the segment | It appends the record and updates the offset table | Records describe themselves, so their order is free. One bad sector costs no copy of 256 MiB and no free space |
| `leaves-FIRST` with checksummed leaf hashes, until the seal | A keyed 64-bit fingerprint in the offset table, for good | 8 B instead of 36 B. Nobody can forge it without the salt, and a corrupt one just matches nothing |
| A random secret; losing both copies loses the disk | It derives from the first key, and each segment also starts with its salt | Two small files must not make all entries unreadable. Keys can still rotate |
| An entry counts with its length at execution | A stub counts with its body | A stored stub does not say whether it was one at execution. The price is smaller segments under a flood of rejected bodies |
| Every certificate enters the segment, and a rewrite drops it | A commit without entries goes only to two alternating head files | A quiet segment takes days to fill. The files also expose truncation, and hold a second copy of the last certificate |
| The hash of `f + 1` servers, or else the only candidate | The most frequent copy | It includes both cases |
| Fetch one peer's whole range first | Ask one peer for the missing positions, and then ever more | One mechanism instead of two |
| Checksums and samples validate derived files | Each Merkle tile is compared with its parent; index pages are seeded with a digest of all records | A file of another branch passed the sample |

## Results

Release builds on a shared 32-core machine, against release 0.3.0.

| Measure | 0.3.0 | Format 5 |
|---|---|---|
| 1,000 events with all-zero signatures, 40 zeroed sectors on each of four servers | Never repaired (earlier report) | 1.5, 1.6, 1.6 s |
| Growth of one of four idle servers, GB a day | 0.73 | 0 |
| The same at 10 events a second, before any rewrite | 3.15 | 0.51 |
| `pread` calls for an old receipt among 2 million entries, after a restart | 26.1 | 6.0 |
| Catch-up of 1.9 to 3 million entries beside two liars, thousands a second | 489, 315, 410 | 330, 865, 248 |
| CPU time of the ledger's thread in those runs, µs an entry | 0.60, 0.59, 0.69 | 0.57, 0.66, 0.74 |
| First read after a restart in those runs, s | 0.50, 3.73, 0.47 | 0.12, 0.25, 0.19 |

The load average was 31 to 70, so the catch-up rates decide nothing. The record buffer has been allocated at once since; that gain is not measured.
The first row used a copy of the reproduction with the new file names, the record header's length, `confirm-intact` and a genesis of 0.3.0.
An entry takes about 26 B more (calculated).

## Wrong guesses

- **A torn tail can simply stay.** A record that lacked only its last byte was completed by the type byte of the next append, and then hid that record from the scan.
  One of the power-loss seeds lost a synced block that way. The writer now puts secret bytes between the two.
- **A start can scan from the flushed certificate on.** After a repair, later entries precede it. A first fix inferred that from the order of certificates, and failed when all of those were lost. The manifest now records it.
- **A gap before an intact certificate proves a loss.** An unsynced write with a hole looks the same. Only the head files prove one.
- **Two colluding liars stop a repair without fingerprints.** Leaving out one of them gives a tie, which the honest copies can win. The test needs three.

## Limits

- Without its fingerprints, a server cannot tell a single honest copy from one that more liars send. It reports `conflicting_copies`.
- The first failed read of a segment scans all of it on the reading thread, and blocks appends to that segment meanwhile.
