# An exported object counts once it is verified

## Problem

The exporter's only state was the listing. A void segment (ops-11), a corrupt upload (report-17) and a damaged day proof (report-14) all had the right name, so they counted.
Exports of 0.4.0 may already hold such objects, and at 10,000 events a second an export grows by 700 segments a day, so reading all of it at each start is too slow.

## Options

None of the rejected ones was built or timed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What identifies a segment | Its content: each stripe's root must be the log's, and each certificate must be of this log | The seal in the name: S3 cannot rename, so an upgrade would upload everything again, and so would a return to 0.4.0. It says nothing about damage |
| How a restart knows | `data/export-progress`: the verified ranges, with the store's URL and marker, the epoch and the log's root. It is void if the listing does not match it, as after a return to an older copy | Reading only each first page: a branch can start inside a segment. A list in the store: it can be as outdated as the objects |
| Later damage | A scrub at 256 KiB/s, after each start and every 14 days | No scrub: a bad sector would stay until someone runs `verify`. No limit: providers charge for downloads |
| An object of another branch | Replaced only if its certificate is of an earlier epoch. Otherwise it stays, with `export_failed` | Always replacing it: after a rollback of all servers, the export has the only copy of saved entries |
| Void entries | [Kept under another name](#void-entries) | Deleting them, the first design: they can be the only copy of saved entries (fix-44) |
| An object that always fails | Tasks that have not failed run first, and one failure ends the retries of a pass | Ending the pass at the first error, as before: one object with 403 stopped all others |
| The export's end | The object `last-position`, and `--min-position` | A signed end: nothing offline can show that no newer one exists, so it would detect no more than an incomplete copy |

## Void entries

The first design deleted them, because no order names a void position, and warned in the manual. A test then lost the only copy of 300 saved events.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The name | A digest of the pages, so that a repeated copy is the same object and none overwrites another | The old name with a prefix: two resumes can void the same positions |
| Which erasure applies | One of the same event ID, or of the same account and body hash | The position: it holds another event now. Only the ID: a client signs an expired event again |
| Which objects an erasure rewrites | Those with a keyed 64-bit hash of its ID or body, from an index in memory | Reading all at each erasure: providers charge for downloads |
| The copy | Two streamed reads that must agree | One read into memory: a segment has up to 1 GiB, and one faulty read would lose pages |

## Measurements

One server exported four segments of 32 MiB to MinIO on loopback, on four cores that other tests shared. The programs alternated: 0.4.0 as a release build, and this one in the optimized test profile.

| Seconds | 0.4.0 | With the read-back |
|---|---|---|
| Export | 2.26, 3.04, 2.80 | 2.17, 2.40, 2.11 |
| `storage verify` | 1.00, 1.08, 0.99 | 0.83, 0.99, 0.93 |

On loopback the read-back costs less than the noise. On a slower link it adds one download of each segment.
An export that 0.4.0 had spliced was refused by `verify`, repaired after the upgrade, and then continued by 0.4.0. A wiped server uploaded no object again.

## Traps

- **Equal entries do not make an object valid.** A segment from before the fork can have a void certificate, which becomes invalid once the members change before its position.
- **An object beyond the known seals need not be void.** A server whose encoding lags, or whose `seal` records were voided, has valid objects there. They are verified, and follow erasures.
