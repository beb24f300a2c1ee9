# What a client may answer

Independent tests by models made the clients report `saved`, `Valid`, "absent" and "complete" where none was true
([user-15](bugs/user-15-receipt-of-retired-founders.md), [journal-04](bugs/journal-04-retired-keys-forge-receipts.md), [client-16](bugs/client-16-rollback-of-a-transition-goes-unnoticed.md),
[doc-02](bugs/doc-02-void-receipts-and-filter-cursor.md), [doc-04](bugs/doc-04-server-omits-matches.md)). No server's API changed, so the new clients also work with 0.4.0.
Options without a figure were rejected by reasoning, and not built.

## Retired keys

Anyone may have the retired keys, and `f` of the present ones. So a certificate of an earlier configuration has an honest signer only if `f + 1` of its signers' keys are still present.

| Option | Result |
|---|---|
| Offline, refuse every certificate of an earlier committee | One member's rotation would void the offline check of all stored receipts |
| Offline, require a consistency proof to a transition | Exact, but stored receipts have none. A new receipt for the position gives the same |
| **Offline, count the present keys among the signers** | Chosen. Receipts outlast ordinary changes |
| **Online, only the newest members** | Chosen, because a fresh certificate is always available. Retired keys can sign a second handover with the same change, so a handover counts only until the log grows |

## A rollback across a change of members

A later epoch of earlier members is either a resume that has voided the transitions, or a misuse of retired keys. The same count tells them apart: an honest present member signs no such log otherwise.

- The first design removed a transition as soon as a certificate contradicted it. That is wrong during a download: three stolen keys look present after the first of three rotations. So the check follows each whole page, and the next page can undo it.
- One server can replay the void transition at any time. The client therefore keeps each server's last certificate, and checks every new chain against them.
- With too few present keys, following `f + 1` listed servers would let restored founders issue receipts again. The client stops instead.
- A mirror's void transitions are files in `data/`, which only the ledger's thread writes. It restarts for a new epoch anyway, and removes them before the ledger opens.

## Polls

| Option | Result |
|---|---|
| The first poll ends at `f + 1` replies | That `f` is the genesis', and retired founders can be any number. Three of them beside one member look like a healthy federation with one slow server |
| The first poll gives the others 1 s | The minimum link needs 3 s for a connection, a checkpoint and a chain |
| **The first poll waits for all, up to 3 s** | Chosen. It costs each new client 3 s beside a silent server |
| Every poll waits for all | A liar could add 3 s to each receipt |
| A poll starts with each upload | Built first. It failed `a_large_event_has_the_uplink_to_itself_for_two_delays`, so a bulk request starts it once the server has the body |

Later polls still end at `f + 1` replies. A client that has polled can so miss one change if more than `f` listed servers conceal it and answer first. The late replies inform its next call.

## Omitted matches

| With fewer than `f + 1` replies | Result |
|---|---|
| Fail | `f` servers would block the read |
| Return one server's page with a flag | `next` would pass an omitted match, and existing programs read no flag |
| **Read all entries, and filter them in the client** | Chosen. It is slow, but consecutive entries prove themselves. A limit of 32 such pages a call was [a mistake](bugs/fix-61-filtered-read-is-truncated.md) |

## Timings

Four servers and the client on four cores of a busy machine, with all four listed. The versions alternated, three runs each.

| | 0.4.0 | Now |
|---|---|---|
| TypeScript, bulk submission, events/s | 3,692, 3,209, 3,884 | 3,871, 3,808, 5,288 |
| TypeScript, feed, entries/s | 35,190, 28,450, 29,592 | 33,333, 28,321, 33,581 |
| TypeScript, one submission, median ms | 95, 83, 99 | 97, 91, 94 |
| TypeScript, a filtered read of 20 entries, median ms | 2.6, 2.7, 41 | 39, 32, 64 |
| `rampart submit`, mean ms | 68, 68, 76 | 69, 69, 82 |
| `rampart tail` of 24,000 entries, ms | 123, 98, 111 | 76, 202, 150 |

A filtered read now verifies the certificates of `f + 1` servers. The probable cause of its median is that it then seldom finds them all in the cache, and one pairing check takes 20 to 40 ms.
