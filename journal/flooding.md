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

## One slow link under a flood

The last `flood-within-rules` run on 400 servers had a p99 of 7.5 s, all of it from second 26 on. That run cannot be repeated, so its cause
is inferred from the report:

- The events of seconds 27 to 30 all reached the last server at 34.7 s. That is one pause of 6 s, not a growing load.
- The p99 to the receipt was 5.75 s, too low for a pause of all servers or of the hot one. So few servers paused.
- The slowest events, at 11 s, had the same latency to the receipt as to the last server, so the delay was on the client's path. Generators
  shared their machine's link, and one had not finished at the end.
- A server received 2.7 times the event bytes, about 140 of 200 Mbit/s, against 1.14 times with a third crashed. The tunnel used 65 to 84% of a core.

Expiring restrictions, refilled budgets, history of a long log and re-proposals were the first guesses. None fits: a restriction lasted 2,048 rounds,
no batch was proposed again, and 62 s of the model at 61 servers stayed below 5.2 s. The model had equal, constant links. With one downlink
at 40% for 6 s (`--slow-downlink-percent`) it shows the same sawtooth, which it does not show without liars.

| Change | Reason |
|---|---|
| A ban for 16 batches above the restricted budget without `f + 1` acknowledgements | A restriction saved verification, but all bytes still arrived |
| A ban for discarded forwards above one in three rounds | At 400 servers they could take 3.3 MB/s of each downlink |
| Flooders' requests do not count against an author | With `f` requesters for every vertex, one honest request made an author selective |
| Flooders stay limited for up to 14 rounds of a stall, and gain nothing from a complaint | A stalled server gave all of them the full reply and history budgets |

`flood-within-rules` follows the rules, so it now obeys its restriction and forwards in every third round. Most of the gain is that smaller
flood. With `exceed-limits` it sends the earlier traffic and is banned; the model does not close links, so those bytes still arrive there.

Modelled, with `--servers 31 --round-interval-ms 200 --rate 2250 --uplink-mbit 15 --burst-factor 2 --verification-byte-ns 600`. *After* also has
the other changes up to `b746469`, and no change was measured by itself. The slow downlink of *before* was a temporary patch for up to two servers.

| p99 by seed | Before (`d145526`) | After |
|---|---|---|
| 40 s from second 12 | 3.2, 4.0 s | 1.8, 1.7 s |
| The same, with the earlier traffic | 3.2, 4.0 s | 2.3, 1.9 s |
| 120 s | | 1.8 s |
| 10 s from second 38, one downlink at 40% for 6 s | 10.7, 13.6, 11.4 s | 4.3, 4.3, 4.4 s |
| 61 servers, 30 Mbit/s, 4,500/s, 50 s (after: `e6feb4c`) | 3.7, 3.2 s | 1.7 s (seed 1) |

The slow downlink gives 1.6 s without liars, and still 9.4 s with liars that propose new events (`e6feb4c`). Those are in the log, so every server must
receive them. A ban also stops no packets: batches that no vertex proposes earn none, because a lagging honest receiver sees the same pattern.

## Waste that an author cannot avoid

Every duplicate used to count against the author whose copy was ordered later. A client that fails over, or a liar that copies a batch, could so
restrict an honest server for 2,048 rounds.

| Option | Result |
|---|---|
| Charge the copy of the later round | Rejected. A liar can be the client too, and propose first |
| Charge a copy only if its author had acknowledged the other batch | Rejected. Liars omit the acknowledgement, and honest authors would search every received batch |
| Charge only repeats within a batch, and events that are 128 commits old | Chosen. Distinct copies of recent events go free, but a liar can sign new events just as cheaply |

The ledger keeps 8 bytes for each event of 128 commits, and searches them only for a batch whose rejected events exceed an eighth of the budget. A
restriction now ends 128 rounds after the last waste. The limit is eight budgets instead of four, because a relay cannot recognize an old event.

Four real servers, one of which withholds its batches, with an author budget of 16 KB, 80 ms pacing, wide-area delays and 1,200 events/s. Clients send the
same large events to two servers for 2 s. The table has the honest servers' refusals from 5 to 17 s later, for three seeds.

| Before | Before, without duplicates | After (`e6feb4c`) |
|---|---|---|
| 33%, 5%, 30% | 0.5%, 1.2%, 0.1% | 0.7%, 0.4%, 0.1% |

- With 20 ms pacing a quarter of the budget mostly sufficed, and only one old run in seven refused more than 1%. The first runs also counted the liar's own refusals.
- The first version, without a weight for repeats, did not restrict the flooders at 31 servers. Their uplinks were saturated, so too few of their batches were
  ordered. The p99 still fell to 2.4 s, and only a trace of the slow server's downlink showed the full batches. Repeats now count four times.
- A review showed that a liar that is both client and origin gets two copies into an honest batch. The weight therefore starts at the third.

## History on a saturated uplink

History is guaranteed 28% of the uplink, but the budget for batches deducted only vertices, replies and forwards. A server that served flooders or a
returning peer admitted more than it could send. The ledger now reports each reply, and the budget deducts it up to that guarantee.

Ten real servers with uplinks of 600 KB/s, twice the load that they carry, two flooders, and one server that returns after 12 s. The load average was
130 to 180. *Silent* flooders, a temporary patch, stop proposing after 60 rounds and so keep the full history budget. Each cell has three seeds.

| | Before (`d145526`) | After (`e6feb4c`) |
|---|---|---|
| p99 of admitted events | 5.4, 5.0, 4.2 s | 4.2, 3.3, 3.5 s |
| The same, silent | 11.3, 13.9, 15.2 s | 4.3, 3.7, 4.1 s |
| Until `current`, silent | 23, 29, 32 s | 16, 13, 16 s |

Before the changes to relays and batch fetching, at a load average of 60 to 90, the p99 was 2.1 to 2.4 s, and 3.1 s against 15.8 s with silent flooders. Two runs
of `e6feb4c` beside three others, in which the proxy that shapes the links was short of CPU, had 5.8 and 4.6 s.

| Tried on top, one run each | p99, silent | Decision |
|---|---|---|
| Nothing | 3.1 s | |
| History beyond its guarantee yields to batches | 3.0 s | Removed: no gain, and the catch-up took 18 s instead of 14 |
| Also, small priority messages above 8% of the uplink count against the pacing | 7.2 s | Removed. Rounds got shorter while batches got slower, so peers fetched them twice |
