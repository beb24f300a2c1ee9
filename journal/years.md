# Years in minutes, and replacements on several hosts

## Problem

Churn, pruning, erasure, upgrades and liars each had tests, on at most 16 servers and for one or two changes. Nothing ran them together or for long,
and no command could change the members of a cluster on separate hosts. [The testbed](../docs/testbed.md#years-in-minutes) describes both tools.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How do hosts agree on a proposal without a file? | Joiners' keys derive from the seed, and each host votes once its own server shows the proposal | A computed proposal ID. It depends on a random nonce |
| When does a joiner count toward latency? | From its first `current` label as a member. The report fails if it has none | From the switch, which charges a server that nobody needs yet |
| A Rust test or a script? | A script over `bench`, which has the open-loop load and all checks. `bench` now saves whole receipts | The test of `member_changes` has a closed loop, one account and no liars |
| How do hundreds of days fit beside changes that abort after two? | Days last 1 s, and a proposal raises them to 60 s for each replacement | Days of 5 s throughout, which need 25 minutes for 300 |

## Replacements

`benchmarks/replacement.py` on loopback, with default settings, one run each. No run had a violation.

| Members; down; replaced | Machine | Proposal to switch | Pause | Latency |
|---|---|---|---|---|
| 100; 23; 10, at 2,000 events/s | Release build with CPU priority | 11 s | 0.44 s | p99 1.06 s, and 1.4 s in the worst second |
| The same | Only 5.6 cores for all servers | 48 s, after the load | | p99 15 s, and a third refused |
| 20; 4; 2, at 1,000 events/s | Development build | 6 s | 0.25 s | p99 0.78 s, and 3.6 s in the worst second |

Those 3.6 s were a bug. A server that had left was still `current`, so it held each submission for 3 s in case it could propose again. It now refuses at once.
The first row has the fix.

## Pauses on 100 processes

`benchmarks/member_changes.py 100 2000 SECONDS` for 65 or 70 s, release builds with CPU priority on 32 shared cores. Every event was saved.
[Earlier pauses](member-changes.md) of up to 7.4 s were measured without priority at a load average of 280 or more. The earlier commit was not measured again.

| Rounds | No change | Addition | Removal | Rotation | Slowest event |
|---|---|---|---|---|---|
| Default, three runs | 0.13, 0.14, 0.18 s | 0.45, 0.70, 0.51 s | 0.47, 0.58, 0.55 s | 0.35, 0.50, 0.40 s | 1.4, 1.5, 1.5 s |
| 150 ms | 0.19 s | 0.87 s | 0.84 s | 0.74 s | 1.7 s |

## Six years on 40 members

One complete run of a development build, with about 0.08 core for each server at a load average of 130 to 250. It took 26 minutes.
The upgrade restarts all servers in year 2. Memory is the median anonymous resident size of the four permanent members.

| Year | Last day | Entries | Memory, MiB | Full segments, MB: median; largest | Shards, MB | p99 to the receipt | Refused | Wait for the joiners' shards |
|---|---|---|---|---|---|---|---|---|
| 1 | 53 | 52,132 | 34 to 35 | 5.1; 8.7 | 1.4 | 3.0 s | 0 | 20 s |
| 2 | 120 | 126,653 | 46 to 48 | 7.9; 9.6 | 3.4 | 4.1 s | 0 | 64 s |
| 3 | 153 | 164,502 | 57 to 60 | 8.0; 10.6 | 4.4 | 3.0 s | 0 | 31 s |
| 4 | 204 | 215,444 | 61 to 66 | 7.9; 8.8 | 5.7 | 1.4 s | 0 | 44 s |
| 5 | 318 | 326,259 | 71 to 83 | 8.0; 13.6 | 8.7 | 10.0 s | 4,681 | 148 s |
| 6 | 435 | 431,130 | 77 to 88 | 7.9; 11.1 | 11.5 | 5.8 s | 792 | 229 s |

72 servers were replaced, 24 of them without notice. No answer was wrong, and no event stayed unknown. With six liars and seven deleted members, a new client read all 431,196 entries
and verified all 411,952 receipts, which seven committees had signed, in 143 s. Exactly the 100 ordered bodies were missing, and no honest disk had one.

**The run failed its last assertion:** memory rose by 22 to 33% from year 4 to year 6, against a limit of 15%. That is [years-01](bugs/years-01-resident-memory.md).
The latency until every server serves an event is not in the table, because it waits for the server that its full disk has halted.

A second run stopped in year 2, at a load average of 310. The member that had half of its reserve left used up those 8 MB in 74 s and halted, as [documented](../docs/pruning.md#a-full-disk):
it had pruned all that it may. The scenario had assumed that this cannot happen. File systems of 1 GiB avoid it, but half of their reserve exceeds
a whole `data/`, so the check would pass without pruning. They keep 256 MiB, and the scenario can fail at this step on a saturated machine.

## Limits

- The liars are founders, and bans and exclusions silence most of them for long periods.
- The wait for shards grows with the history: about 1.5 segments a second in years 5 and 6. More than about seven years exceed the script's timeout on so slow a machine.
- The next version is this one with two edits.
