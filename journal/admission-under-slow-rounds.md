# Admission and forwarding under slow rounds

## Problem

On 400 real servers, attacks stretched rounds from 200 to 400 ms. The busiest origins then refused 0.3 to 20% of the load, and forwards circulated at up to six times the need.
The model showed the same once it could slow rounds (`--vertex-delay-ms`) and hold them (`--stall-ms`). An overload had never been measured on real processes.

## Method

Model figures are predictions, at 31 servers with the batch sizes of 400 at peak, over two to four seeds. Rows come from different commits, and an unrelated change moves a p99 by about 0.3 s.
Real figures are from `benchmarks/overload.py` with ten servers, on a shared 32-core machine.

| Model, before and after | Refused | p99, s | Worst origin, s |
|---|---|---|---|
| 350 ms rounds, `no-acks,drop-retries` | 5.2%; 0 | 5.3; 4.1 | 15.3; 4.6 |
| 555 ms rounds, `drop-forwards` | 40%; 0 | 14.2; 5.8 | 22; 6.3 |
| 555 ms rounds, a third crashed | 3.2%; 0 | 4.9; 4.8 | 10.8; 5.5 |
| `batch-for-quorum` with a flood | 3.2%; 2.8% | 4.1; 4.0 | 4.4; 4.5 |

## Each rule's gain

| Rule | Case | Without | With |
|---|---|---|---|
| Dropped forwards show in the relay's vertices; forwards follow the static rate; a long round loses no uplink; windows keep no share from forwards. Not separated | `drop-forwards`, 350 ms: p99 | 4.7 s | 3.5 s |
| The acknowledgement target is the last five rounds; single events replace probes and suspects; forwards of a third of a round. Not separated | 555 ms: refused | 53% | 8% |
| A forward passes younger own events | A surge to five times the capacity: p99 | 6.1 s | 3.8 s, with the next row |
| Late forwards count as waiting | The same | 5.2 s | 4.2 s |
| Only a reserved forward passes them | `batch-for-quorum` with a flood: refused | 14% | 3.2% |
| A reserved forward is never a flood | A stall of 1.5 s in a flood: refused | 4.4% | 0.9% |
| The allowance in a pause | A stall of 2.5 s: refused | 5.3% | 0.3 to 0.6% |
| The allowance for a slowly growing queue | A stall of 1.5 s in a flood: refused. It costs 0.8 s at twice the link capacity | 0.25% | 0.04% |
| A verification backlog needs 512 KiB for 150 ms | Real, 4 servers, 30,000/s from idle: refused of 180,000 | 1,600 to 2,000 | 0 in three runs |
| The limit of an idle server follows the storage window, and the API queue follows the limit | Real: p99 with a slow disk; short of CPU time | 10.7; 5.1 s | 7.3; 4.1 s |
| A smaller first storage window, and a quarter of it for one batch | Real, slow disk | 7.8 s | 5.2 s |
| The storage target ignores own writes | The same | 5.2 s | 4.1 s |
| Late forwards pass closed windows, and the largest event fits | An arbitrarily slow origin: stalled seeds of 24 | 11 | 2 with the first part, 0 with both |
| Contended forwards get a sixteenth, not a quarter | By arithmetic, 267 relays have 2.8 MB/s above the peak load instead of 1. The model, with 20 flooders, shows no change | | Not run on real servers |

## What failed

- **One rule by Little's law:** admit while the waiting and unstored bytes are below what was stored in the last 4 s. An origin's share of the relays halves within a second in an overload,
  so p99 reached 6.7 to 11.7 s, and 5.2 to 5.9 s with forwards in order of age. With 3.2 s it passed, but then gave nothing under attack, where a commit alone takes 3 s.
- **The established rate times the age of the queue.** It cannot tell a pause from a lost share: p99 7.8 s at twice the link capacity.
- **Half the limit after every refusal.** No gain with a slow disk, and more refusals in floods.
- **No allowance while the disk is busy.** 4.1, 4.3 and 4.6 s against 4.4 and 4.6 s, which is noise.
- **Taking back forwards from avoided relays at once.** No gain under `future-vertices`, and twice the refusals after a stall in a flood.
- **Any large forward may exceed the unreserved share.** On 0.6 Mbit/s links one 16 KiB event then filled several relays' uplinks. Only late ones may.
- **The first version refused 500 to 2,600 events at each cold start of 400 real servers.** Payloads that the pool held for a job looked like a backlog, and relayed bytes no longer hid the small limit that followed.

## Cost and open points

- A long partition leaves a backlog of about 2.5 s instead of 1 s. At 82% of the capacity, 30% of the first 5 s are then refused instead of 2.4%, and the last refusal comes after 2.9 s instead of 2.2.
- An event takes seven to eight rounds, so 555 ms rounds miss 5 s without any queue.
- Real floods still pause commits for about 3 s at their onset. Clients then resend after 5 s to servers without reservations, and 7 to 14% are refused.
- The model with 4% of a core for each server has a p99 of about 6.4 s, as before: its rounds take the CPU time.
- The first seconds of an overload of the disk can exceed 5 s. Two of the runs on a shared disk had a p99 of 5.4 and 5.7 s.
- The test of 49 equivocating servers refuses 43%: no quorum runs for its first 1.5 s, and the late servers then catch up. It now also bounds the time of the last refusal.
