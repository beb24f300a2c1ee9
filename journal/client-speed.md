# The speed of the clients beside frozen servers and on slow links

**Problem.** The fixes of [client-answers.md](client-answers.md) made a first poll wait for all listed servers, and a filtered read ask `f + 1`.
Timing every call against 0.4.0 showed four gaps: the first poll, scans, copies of filtered pages, and polls that a command paid twice.

All figures are seconds, from real servers that shared two cores with the client on a busy machine. "Frozen" is a listener that never replies.
The slow link is `tc tbf` at 64 kbit/s with a queue of 500 ms. Versions alternated. A single figure is one run. Options without a figure were not built.

## The first poll must wait

Take two systems with one genesis and four listed servers. In A, three founders reply and the fourth is frozen. In B, the three are retired and run from snapshots,
and the fourth knows their successors and replies after 2.9 s. Until then the client receives the same bytes in both: retired keys sign any fresh checkpoint or receipt.
A client that answers earlier in A therefore accepts a retired receipt in B ([user-15](bugs/user-15-receipt-of-retired-founders.md)). No number of replies helps, because any number can be retired.

| Option | Result |
|---|---|
| Scale the wait to the other replies, or to the silent server's TCP handshake | Rejected. The retired servers can be near, and a proxy completes the handshake for a distant server. It shortens the promised 3 s |
| Sign after `f + 1` replies, and let only the receipt wait | Rejected. Old checkpoints then yield an expired event ([client-17](bugs/client-17-old-checkpoints-end-the-first-poll.md)). Signing it anew is safe only with `f + 1` statements of absence, and one honest server cannot give them |
| Store the last poll on disk | Rejected. It is new state, and a later change of members outdates it |
| **Overlap the poll with all that needs no signature, and poll once** | Chosen. `submit --event` takes the longer of poll and commit. `tail` uses one poll for its check and its first page |

| 4 members, three runs | 0.4.0 | Before | Now |
|---|---|---|---|
| `submit --key`, the last listed server frozen | 0.16 to 0.27 | 3.15 to 3.20 | 3.16 to 3.18 |
| `submit --event`, the same | 0.16 to 0.22 | 3.13 to 3.18 | 3.02 |
| `tail`, the first frozen | 2.02 to 2.04 | 4.02 to 4.14 | 3.02 to 3.03 |
| `submit --event`, 2 listed and one frozen | 3.09 to 3.13 | 4.02 to 4.03 | 3.01 to 3.02 |
| `tail --account`, the same | 3.02 to 3.03 | 5.04 to 5.05 | 3.02 to 3.03 |
| `submit --key`, the same | 3.13 to 3.16 | 4.02 to 4.04 | 4.02 |

The last row pays a second poll of 1 s, which runs beside the commit. Reading that code showed a gap in the Rust client: a poll for signing did not wait for a server
that had been silent, and still counted as the confirmation of the next receipt. It no longer does (`signing_without_a_silent_server_does_not_confirm_a_receipt`).

## Filtered reads

A witness only has to name its matches. It now sends their positions, which costs 8 bytes for each and no proof. A position that no reply has proven ends that witness's range, and it is asked for its entries.
So an honest witness still prevents every omission, and a liar's inventions cost one request. The request uses `Accept`, because 0.4.0 refuses unknown parameters; it sends the whole page instead.
At 400 servers a page costs one download and 133 replies of about 1 kB plus their positions, instead of 134 downloads. TypeScript checks a witness's certificate only if it is newer than the known one.

| Change | Reason |
|---|---|
| Only a read's first page waits for a poll | As in a feed. A rollback during the read is concurrent with it, and the cursor reveals it |
| A scan starts at once while the poll knows too few responsive servers | Each page waited 1 s for the witness, and then for the poll |
| Fast pages double up to 2 MiB, and the same server's next page needs no check of the cursor | They replace pipelining: a scan is then bound by CPU time |
| A hedged page has 16 KiB, and its duration tells whether to await the large one | A full copy halves a slow link. The duration of the body alone is useless, because one TLS record holds it with the headers |
| The hedge delay is twice the duration of the `f + 1` fastest lists of positions | With 31 listed servers at 64 kbit/s, a fixed 1 s opened ten copies: 49 s in TypeScript and 70 s in Rust |

| | 0.4.0 | Before | Now |
|---|---|---|---|
| Rust, a scan of about 50,000 entries, 2 listed and one frozen | 3.0, unverified | 79 | 4.2, 4.2 |
| TypeScript, the same | 3.5, unverified | over 100 | 4.9, 5.9 |
| Rust, 52 kB of matches at 64 kbit/s, 4 listed | 7.8, 8.8, 7.2 | 16.7, 30.3, 23.5 | 9.2, 9.4, 7.5 |
| TypeScript, the same | 7.8, 7.8, 7.8 | 22.3, 87.3, 21.6 | 9.7, 9.7, 9.9 |
| Rust, 5,000 matches, 31 listed | 0.21 | 1.24 | 0.23 |
| TypeScript, the same, second call | 0.38 | 3.51 | 0.57 |
| Rust, the same with 10 frozen | 2.5 | 10.7 | 3.4 |
| Rust, 52 kB at 64 kbit/s, 31 listed | 15.8 | not run | 13.9 |
| TypeScript, the same | 10.5 | not run | 20.4, 20.3 |

The TypeScript read in the last row took 62 s and 20 s until a page's reply also ended its server's silence: the congested poll had marked most servers as silent, which started a scan.

## Feeds on a slow link

Hedged requests divided a slow link by `f + 1` ([client3-08](bugs/client3-08-typescript-feed-slow-link.md)). Liars can imitate a slow link, so a feed cannot skip the hedge.
It now measures what `f + 1` requests deliver together in 3 s, keeps the most complete one, and sets the hedge delay to twice a page's time at that rate, for 30 s.
A liar can so halve the rate. It can also waste one such delay for each delivered page, because the next measurement needs a verified entry.
A first design counted received bytes as progress. It was dropped on paper: junk bytes would have starved the honest requests.

| 64 kbit/s | Before | Now | The link's limit |
|---|---|---|---|
| `tail` of 290 kB, 4 listed | 74 | 45 | 39 |
| TypeScript, the same | 63 | 41 | 39 |
| `tail` of 68 kB, 31 listed | 46 in 0.4.0 | 34 | 15, with the poll |

## What remains

Without faults, submissions, feeds, point reads and `verify` match 0.4.0 within the noise, with 4 and 31 listed servers. The exceptions are polls of many servers:
a second TypeScript feed of 20,000 entries from 31 takes 0.94 to 1.16 instead of 0.59 to 0.76, and `submit` with 31 at 64 kbit/s takes 6.9 instead of 4.1.
A new library client that submits without signing still gives a frozen first server 5 to 10 s, as in 0.4.0.
