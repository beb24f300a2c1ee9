# Flooding

## Problem

With 133 `flood` liars among 400 wide-area servers, rounds took 750 ms (210 ms with 133 crashed) and most events timed out. An
honest server sent 16 MB/s, mostly unpaced replies and history for liars, and received 17 MB/s. A ban only made consensus discard
messages: the link stayed open, and the ledger kept serving.

## Changes

1. Two more violations earn a ban: a forward of several events above a third of the author budget, and batches above the budget in
   two consecutive windows. One window is no proof, because an honest author that lost its disk can exceed it.
2. A ban closes the link and ends history service.
3. A peer that keeps proposing gets little history. If it also keeps exhausting its reply budget, that budget shrinks and its
   forwards are refused (`flood_detector.rs`). A stall, or more than `f` such peers, lifts the second limit.
4. Priority bytes above 2 KiB in one write count against the bulk pacing.

`flood` is now banned at its first forward, so its figures show only 1 and 2. `flood-within-rules` earns no ban and tests 3 and 4,
but it was never run on the old code, and the gain of each change by itself is not measured.

## Measurements

Model: `simulate-wide-area --servers 31 --round-interval-ms 150 --rate 1000 --uplink-mbit 8 --seconds 5`, seed 0.

| Faults | p50 | p99 | Refused | Round | Sent by an honest server |
|---|---|---|---|---|---|
| 10 crashed | 2.0 s | 2.4 s | 0 | 178 ms | 386 kB/s |
| `flood`, before | 9.6 s | 23.2 s | 0.6% | 217 ms | not reported |
| `flood`, after | 2.1 s | 2.4 s | 0 | 172 ms | 380 kB/s |
| `flood-within-rules`, current = at most 4 rounds behind | 2.5 s | 9.6 s | 50% | 151 ms | 885 kB/s |
| `flood-within-rules`, current = that, or still proposing | 2.3 s | 4.8 s | 34% | 151 ms | 725 kB/s |

13 processes with 4 liars on loopback and 6 shared cores: 500 events/s for 11 s, 150 ms rounds, `upload_bytes_per_second` 1,000,000,
`round_payload_bytes` 208,000, no link shaping. Traffic is that of one honest server over 5 s, in two runs. The p99 is from the
second run, because the first also sent events to the liars. The second saved every event.

| Liars | Sent, kB/s | Sent, messages/s | Received, kB/s | Received, messages/s | p99 |
|---|---|---|---|---|---|
| `flood`, before | 739, 820 | 721, 688 | 3,093, 2,892 | 930, 877 | 1.9 s |
| `flood`, after | 78, 76 | 155, 154 | 123, 119 | 156, 155 | 1.5 s |
| `flood-within-rules`, after | 290, 514 | 447, 391 | 527, 515 | 917, 834 | 1.7 s |

## Failed and rejected

- *Current* first meant only a recent vertex. Flooders saturate their own uplinks, so their vertices arrived late and they got the
  whole history rate (271 kB/s, against 76 kB/s once any new vertex counted).
- Removing banned peers from the broadcast inside consensus cut the model's traffic to 265 kB/s, but starved simulated liars of
  rounds, so that a test no longer saw enough forged batches. Real links are closed anyway, so it was reverted.
- A ban at twice the budget in one window could never trigger below about 520 servers, because the batch size limit is lower.
- A lower rate for all heavy requesters, current or not, would keep an honest server from rejoining during a flood.
- An inbound byte limit for each peer was not built. At 400 servers, 133 authors may send 14 MB/s within their budgets, so a limit
  with slack for honest peers would not protect a 25 MB/s downlink.

## Open

- Within the rules, liars still made a third of the model's submissions fail. `relay-fairness.md` has the causes and the changes.
- Liars that stop proposing keep the full reply and history budgets. Unsolicited batches earn no ban.
- The 7 reconnections a second at 400 servers did not occur at 13, and their cause is unknown.
- `benchmarks/memory-flood.toml` now measures banned liars. `flood-within-rules` is the behaviour that keeps the load up.

## Memory over 15 minutes

Before the bans (`7ca8ef2`, on a busy shared machine), `memory-flood.toml` failed its 32 MiB limit with a growth of 41 MiB; samples
varied between 168 and 315 MiB without a visible trend. At `e3c302d`, on a machine of its own, it passes with both `flood` and
`flood-within-rules`. The code and the machine both changed, so which of them mattered is not known.
