# Shards reach their store through data/, and an export is one object a segment

## Problem

Shards grow without bound, so they must leave a small disk. A pruned log also needs a copy that anyone can verify. A remote store fails more often than a disk, and charges for each request.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where a shard is committed | In `data/`; a thread moves it | Directly in the store: each failed upload repeats the segment's encoding, and one provider's outage can stop sealing. Changing the setting would need a second mechanism |
| The S3 client | `rusty-s3`, which only signs URLs, on the existing `reqwest` | A full SDK: it looks for credentials by itself, also at a metadata service. No other was built or timed |
| Uploads | One `PUT` from an unnamed file | Multipart: more requests, and an interrupted one keeps parts that can hold erased bodies |
| Ownership | The owner is in an object's name; write, then list | One object with a fixed name: two servers can both win, unless the provider has conditional writes |
| Two URLs of one store | A random part of that name identifies the store | Comparing URLs: a link or a new credentials file would make the mover delete the only copy |
| The export's unit | A segment: 700 objects a day at 10,000 events/s | A stripe, as designed: 210,000 a day |
| Which exported objects count | See [verified-exports.md](verified-exports.md) | Their names |
| Erasure in an export | The name has a hash of the withheld positions, and each pass compares names | A hook in the erasure: it needs a durable queue, and misses a store that was unreachable |
| What an import restores | Shards, and with `--all-fragments` 256 more fragments | Segment files: the log is one range, so a pruned server has no use for a single old segment |

## Measurements

See `docs/benchmarks.md`. With gzip level 2 the export of 2.5 million entries took 56 to 58 s, and with level 1 it took 15 s, for 0.25% more bytes. The load average was 160 to 200 in both, and the first ran beside a second exporter.
Compression saves 7.5% of the load generator's entries, which are mostly keys and signatures.

Beside 1,000 events/s and segments of 64 KiB, 50 audits of a pruning server and 50 of an archive all passed. The load ended before the last of the archive's.

## Wrong guesses

- **A new setting needs only its field.** `config.toml` is written from a template, which silently dropped both.
- **The body revision covers a restored body.** The position leaves the list of missing bodies only afterwards, so the object could keep an outdated name.

## Limits

- A full store and a truncated reply are tested against a mock, and all else against MinIO. No other provider, no TLS endpoint and no virtual-host addressing was tested.
- A server that restarts while its store is unreachable cannot tell which shards exist, and seals nothing until it can.
