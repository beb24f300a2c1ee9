# Bottlenecks at 400 servers

All runs have the peak workload and the five sites of `docs/benchmarks.md`. Each is a single run of 20 to 60 s unless stated.
The virtual machines share hosts, so up to a quarter of a machine's time is stolen, and a user-space tunnel carries their
traffic at a cost of about 1.5 cores a machine. Layout A is 100 machines of 6 cores with 4 servers each, and layout B is 200 of
4 cores with 2 each.

## 1. Relay capacity

The first run (A) had rounds of 247 ms and p99 5.4 s to the receipt, but 10.4 s to the last server, because two machines were
half as fast as the rest. With 133 killed, p99 was 15 s. A higher payload budget, and skipping the signatures of batches that
`f + 1` servers acknowledge, brought the run without faults to p99 4.9 s. The crash still collapsed: 31% of the events timed
out.

## 2. Vertices behind batches

| Layout A | Round, no faults | Round, 133 killed |
|---|---|---|
| 30,000/s | 260 ms | about 570 ms |
| 2,000/s | 152 ms | 212 ms |
| 2,000/s without loss | | 212 ms |
| 30,000/s, CUBIC instead of BBR, no loss | 210 ms | about 600 ms |
| The same without the link cap | 180 to 200 ms | 240 ms |

We first suspected packet loss, then BBR's pacing. Neither was the cause. A server wrote its vertex and its batch to all peers
at once, up to 4 MB, which then waited in the link's first-in first-out queue with the vertices among it. A longer round makes
larger batches, so after a crash every batch stayed full. The send queue's priorities never acted, because the kernel took all
the bytes at once. The simulator missed this: its uplink model lets vertices overtake.

Batches are now paced in the process at 85% of the uplink, in random peer order. A batch joins the vertex's write only if the
whole broadcast fits a burst of 25 ms; letting the first peers have it would aim every sender at the farthest site.

After that change alone (A), the crash no longer collapsed, and p99 returned to 3.4 to 3.9 s within 18 s. Without faults it
was no better (p99 about 5 s), because separate writes mean more packets and the tunnel was near its limit. BBR against CUBIC
gave an overall p99 of 6.6 against 10.2 s, but a slower recovery, in one run each; the links keep the system's choice.

## 3. The slowest machine

With layout B and the CPU work of `cpu-roofline.md`, a 3-minute run at 150 ms pacing had rounds of 181 ms and p99 4.2 s to the
receipt, but 8.9 s to the last server. The slowest server's consensus thread needed 154 ms of wall time a round, against a
median of 95 ms, of which 48 ms were CPU. The quorum does not wait for it, so it fell behind by seconds. At 210 ms pacing no
second before the crash had a p99 above 4.1 s. The default is now 0.5 ms a server: slower pacing gives a lower p99.

The same run showed false relay timeouts; see `hot-servers.md`.

## 4. Liars

| Behaviour, 133 liars | First result (B) | Cause |
|---|---|---|
| `reveal-selectively` | p99 4.2 s | Fixed in the model beforehand; see `pacing-and-parent-selection.md` |
| `equivocate` | No round in 28 s | A pending vertex of an excluded author had no usable source; see `repair-under-attack.md`. It needs about 160 servers to appear in the model, where we had used 61 |
| `mix` | Rounds of 1 to 3 s, 60% timed out | Some honest servers were stuck, probably in the same way |
| `flood` | Rounds of 750 ms, 65% timed out | Replies and unsolicited data filled both directions; see `flooding.md` |

After those fixes, `equivocate` had a p99 of 6.0 s and `flood` 4.4 s. Three cases remain above 5 s:

- `mix` slowed to one round every 2.5 s, the stall timeout, from round 42 to 52, and then recovered unaided. The cause was not
  traced. In the model, honest servers give late weak edges to vertices whose history holds excluded authors' private chains.
  Extending the wait of `pacing-and-parent-selection.md` to those vertices is the next thing to try.
- `reveal-late` has rounds of 390 ms, because its score flaps.
- `flood-within-rules` made servers receive 6.5 times the honest payload, and saturated uplinks and CPUs. A relay cannot tell a
  hot server from a liar with valid events. Dropping forwarded events that are already in the log would stop this liar, but not
  one that signs new events.

## 5. After a partition

The busiest server refused everything for 35 s after the healing. Its queued events had aged during the stall, so relays'
refusals counted as failures, and about a megabyte of them waited for its own batches. This was inferred from the code and the
refusal counts. Only two batches' worth now waits that way, and the rest goes back to relays. The partition was not run again.

## 6. Choosing machines

With default settings, the 3-minute run without faults had a p99 of 5.6 s. The hot server was on the third slowest of 200 machines, and
proposed in only 81% of the rounds. Replacing the 18 slowest machines and moving the hot server to a fast one gave 4.5 s. Both are reported.

## Mistakes

- The 1,000-server run's collection of histories timed out before most hosts had finished, and the machines were released before
  that was noticed. Only 8 of 250 histories were checked.
- The power loss emptied the testbed's own `cluster.json` and `hosts.json`, which were not fsynced. They were recreated from the
  seed; the servers' homes were used as the power loss left them. Both are now written durably.

## 7. Short waves on saturated machines

The first real run with short waves (b28b73c, layout B, 20 s each) was no better at the tail, although the model had gained 0.6 s.

| Run | p50 to the receipt | p50, p99 to the last server | Refused |
|---|---|---|---|
| No faults, 200 ms pacing | 1.8 s | 3.1, 5.5 s | 3.0% |
| 150 ms pacing | 2.6 s | 4.0, 6.2 s | 0.3% |
| 60,000/s | 3.4 s | 5.8, 12.5 s | 19% |
| 133 killed | 2.2 s | 2.3, 3.9 s | 0.9% |
| `equivocate-in-turn` | 2.4 s | 3.4, 6.6 s | 4.6% |
| `flood-within-rules`, unfinished | 9.5 s | 11.2, 22.4 s | 11% |
| `mix`, unfinished | Rounds of 819 ms; see `repair-under-attack.md` | | 33% |

The median machine was 15% idle, and that of the hot server 4%. In 9 s the hot server's API thread ran for 1.7 s and waited for a core for
7.3 s, while the two provers, at nice 19, got a quarter of a core. The kernel does not treat a core that runs a niced thread as free, so the
prover now has the idle scheduling class. Fewer writes a round (`peer-links.md`), cheaper admission (`event-cost.md`) and forwards that do
not shrink with a lagging server's own limit (`relay-fairness.md`) came from the same profile.

The final runs (0cf8a8a) also had 5 vCPUs a machine instead of 4, and generators that group for 20 ms instead of 5, so none of these changes
has a figure of its own on real links. Only the comparison with the baseline is like for like: p50 1.4 against 3.2 s. A server made about
490 writes a round, against 680 for the hot server before. The final code was not run on 4 vCPUs.

## 8. What still exceeds 5 s

- **All 133 liars equivocate at once.** 15 s after the start the federation was in round 29 instead of about 75, and the backlog shows in the
  first 8 s of the load. A second run, sampled every 0.4 s on two servers, lost only 1.5 s: their consensus threads were busy for 0.4 to 0.7 s while
  the proofs arrived, and about 150 vertices stayed pending for another second. The model at 400 servers loses 1.1 s. The long case was not caught.
  The twin allowance of 149 for each supplier, which rose only after a stall timeout, was the first suspect. The model later showed other causes; see
  `equivocation-onset.md`.
- **Partial bans.** Liars with `false-history` answer a certificate request with a false certificate. At least a tenth of the honest servers, and less than
  half, banned all 133 and closed their links. The others kept giving the liars strong edges, since a majority received them in time. The first group made up to
  9,400 repair requests against a median of 460, and the federation decided 22 slots by anchors in 20 s. Keeping the link for vertices would stop this liar,
  but not one that withholds its vertices from the same minority. The selective score misses that, because requests spread over many peers and none sees `f + 1`.
  A remedy would count the absences that the next round's vertices report against `f + 1`, not against a majority, when they persist.
- **`flood-within-rules`** was below 4 s for 26 s, then reached 11 s for the hot server's events, with 21 slots decided by anchors and messages dropped
  from full send queues. See "One slow link under a flood" in `flooding.md`.
