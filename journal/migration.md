# Migrating formats 2 to 4

Format 5 shares no log file with its predecessors. Their data must open whole, but their readers and the salvage had to leave the live code.

| Option | Decision |
|---|---|
| Keep the old reader for old segments | Rejected: shards and erasure need equal segments on all servers |
| Convert and delete one old file at a time | Rejected: it needs less space, but a full disk or a defect then leaves a directory that neither release opens |
| Download the log from peers | Rejected: all servers upgrade at once |
| Write the new log beside the old one, and switch by replacing `format` | Chosen |

## Choices

- **The ordinary writer.** The migration appends blocks to a `LogStore`, so boundaries and indexes need no second implementation. It checks each root first, because a refused append ends a store's use.
- **A recorded phase.** The file `migration` holds the offset that is converted and read back, or the files to archive. Without it, a backup that was extracted over a migrated directory would look like an interrupted migration, and the newer log would be discarded.
- **A prepared log can become void**, if the old release runs a resume afterwards. The converted head must therefore reappear in the old log, or be extended by it. Otherwise the conversion starts over.
- **No guessed order.** A frame counts if its checksum is correct. The signed events of another are only candidates for a repair. Behind a damaged header the scan needs the server's salt or a valid certificate, and takes unsalted frames only if they lead up to that. The price is [migrate-01](bugs/migrate-01-frame-damaged-on-every-server.md).
- **The write-ahead log** keeps its salt and its files. Only references to the payload store are rewritten, as one group. A lost batch marks the log as incomplete. That is stricter than 0.3.0, where it counted only in a resume, but needs no flag in the live code.
- **`audit`** converts a temporary copy, instead of keeping a second reader with indexes.
- **The commit rules of 0.1.0 stay in the committer.** A resume replays them over the exports of several servers, so a migration of one directory cannot finish those commits. Moving their few branches out would copy the committer.

## Wrong guesses

- Cancelling first wrote a small record, which fails on the full disk that it should free. It now truncates the file `migration`.
- A refusal based on the estimated size was dropped: an idle log consists of certificates that format 5 omits, so the estimate can be far too high. Only `--check` uses it.
- The first upgrade under load did not use the payload store, because its group commits were too small and the setting was a comment. The script now asserts that the files exist.

## Speed

One thread reads, a pool decodes and hashes, and one thread writes. 777 MB take 4.4 to 6.0 s. Writing the resulting 944 MB at the disk's measured 297 MB/s takes 3.2 s, and the entries are also read back uncached, so no further work was done.
