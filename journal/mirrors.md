# A mirror is the ledger with HTTP in place of peer links

## Problem

Only members could hold the log. An application that wanted its own replica had to parse the feed into its own store, and nobody could add read capacity without a vote.

## Options

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | The ledger's messages in `POST /v1/sync`. Catch-up, repair, day proofs, the chain and fork detection need no second implementation | Binary pages: they lack states, day proofs and epoch proofs. Peer links: they authenticate members, and do not pass a proxy |
| Who answers | API threads, from a reader, under the shares of pages | The ledger's thread: anonymous requests would make it wait for the disk |
| Freshness | A reply carries the upstream's staleness, and the mirror adds its own delay | The label alone, as in the design: each hop would add a whole freshness bound, and a cycle of mirrors would stay `current` for ever |
| An upstream's refusal | The event stays pending, and goes to the next upstream | Passing it on: a liar can order an event that it has refused |
| Loss of an event | The mirror's own log lacks it after the freshness bound | Waiting for the upstream's receipt: a proof for each batch that the mirror downloads anyway |
| A later epoch | Write `epoch.json` and `exec` | Replacing the epoch in every component of the ledger and the API, for an event that needs all operators |
| Empty commits | Not followed | Each would cost a signature check and an fsync |

## Measurements

`benchmarks/mirror.py`, three runs on 4 release servers and one mirror with three upstreams, on loopback. Other work held the machine's 32 cores at a load of 210 to 550,
so only the CPU times say much about the program. They exclude the day's chain.

| Run | Download | CPU time an entry: mirror; upstreams | Events/s | Cores: mirror; a member | Lag behind server 0: p50; p99 |
|---|---|---|---|---|---|
| 1 | 0.60 million in 5.3 s | 3.2; 2.4 µs | 29,506 | 0.115; 0.26 | 172; 2,418 ms |
| 2 | 1.49 million in 5.2 s | 2.7; 2.2 µs | 29,073 | 0.090; 0.27 | 90; 650 ms |
| 3 | 2.39 million in 6.0 s | 2.2; 1.5 µs | 21,903 | 0.059; 0.20 | 366; 3,897 ms |

The download's time includes the start, and the upstreams' time includes their idle rounds. No wide-area run has measured a mirror.

## What was wrong first

- An upstream whose certificate had unknown signers counted as connected while the ledger asked for its chain. One of another federation could so make a mirror `current`. Its label now confirms nothing.

## Open

- A mirror keeps a replay set and computes the day's chain, as a member does. Dropping the set is unmeasured.
