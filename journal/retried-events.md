# A stall must not feed itself

## Problem

On 400 servers with 133 crashed or lying, 35 to 50% of the events were refused until the load ended, and 8,700 to 24,000 executed events a second were duplicates.
The model's clients never retried, so it had not shown this. With `--hedge-server-count` it does.

## Causes

| Cause | Fix |
|---|---|
| A server broadcast every retry again | [The index of recent batches](../docs/policy.md#retried-events) |
| The real clients sent a late event to `f` servers at once, and all proposed it. The load generator sent it to one | The clients double their requests in steps, and so does the generator |
| The storage window's target was at most 4.4 s. Rounds of over 600 ms exceed that without any queue, so the window shrank in every period | The target follows the rounds to 6.4 s |
| Admission closed after 2.3 s of a pause at any load. The allowance followed the server's past drain rate, and ended before the relays had taken the queue | The limit follows the time that the backlog needs. The allowance covers moved clients, and stays for ten rounds |
| Forwarding paused for four rounds when most forwards came back, so relays idled beside the backlog | It does not in those ten rounds |
| The bound of a burst subtracted `f` from the reachable peers, also after `f` crashes. It fell from 1.1 to 0.11 MB a round (calculated), as the dead servers' clients sent their open events. On 400 real servers that second had 1,500 to 2,500 refusals, at servers that had been nearly idle | It counts `q - 1` relays, and retried events return their share at once. Only unit tests show this, because the model has no API |

The origins' forward timeouts (20 to 60 in a run) and re-proposals (none) caused few duplicates.

## Measurements

The model's figures are predictions, with `--servers 31 --uplink-mbit 15 --rate 2250 --burst-factor 2 --crashed-percent 33`. The survivors carry 1.6 times that load.

| Change | Case | Without | With |
|---|---|---|---|
| The index | A pause of 2 s, rounds of 680 ms, one seed: refused; duplicates. A retry goes to one server | 17%; 31,700 | 0.2%; 2,700 |
| | The same, to `f` servers at once | 48%; 53,900 | 0.6%; 3,300 |
| Hedging in steps | 160 servers, a pause of 3 s, rounds of 550 ms, one seed | 32%; 89,800 | 5.9%; 5,100 |
| The storage target | Rounds of 710 and 930 ms, one seed: refused | 6.4 and 32% | 0 and 1.2% |
| The rules for a pause | 3 s, three and four seeds: refused | 2.4 to 3.1% | 0 |
| | 3 s, rounds of 550 ms | 7.7 to 8.0% | 0 to 1.8% |
| | 2 s, rounds of 700 ms | 4.4 to 6.8% | 0 to 2.8% |
| | 3 s, rounds of 700 ms | 11 to 15% | 2.0 to 14% |

In the first two rows about 2,700 duplicates came from a mistake in the model's clients. In those and the storage target's row, a refused event was tried at three more servers.

Real processes, with all changes: 13 servers on emulated wide-area links of 780 KB/s, at 930 events/s. Four are killed, the others' links get 280 ms more, and one pauses for 3 s.
The same generator loaded both builds alternately, with three seeds.

| Of about 34,000 events | Refused | Duplicates, summed over the servers | p99, s |
|---|---|---|---|
| `993d8498` | 4,367; 4,487; 2,931 | 118,000; 102,000; 95,000 | 8.0; 8.2; 7.7 |
| With the changes | 0; 0; 0 | 3,500; 2,100; 5,600 | 8.6; 8.0; 8.3 |

## Cost

- The index takes 100 ns on the consensus thread for each event, in a loop over batches of 15. That is 0.3% of a core at 30,000 events/s, at any `n`. It adds no message, and 3 to 11 MB at that rate (calculated).
- A client whose first 133 servers are all faulty reaches the honest one 3.5 s later.
- A backlog that is admitted is late instead of refused: the p99 rose by up to 2.3 s after a pause in rounds of 700 ms.

## What failed

| Attempt | Result |
|---|---|
| A relay counts its bucket at the time of its next batch | No gain, and overloads of CPU time admitted under 500 events instead of about 1,100 |
| A relay's pause after a refusal is capped at rounds of 200 ms | Three tests of overloads and floods got worse |
| Forwards of at most 0.1 s; 95% of the burst for unreserved forwards in slow rounds; a slower decay of the allowance | No gain beyond the noise |
| Admission stays open for 4.5 s of any pause | Refusals lasted 5 s after a partition, instead of under 3 |
| Every pause allows a whole burst | A start and idle rounds are pauses too. An overload then had a p99 of 6.3 to 7 s |
| No pause of forwarding at all | Slightly better in slow rounds, but 0.13% were refused in a flood that had no refusal |
| The acknowledgement deadline doubles after a pause | No gain |

## Open

- **Slow rounds lower the capacity.** A batch holds at most 0.87 s of the author rate, and rounds vary. With rounds of 700 ms the survivors carry 1.3 times the peak, not 1.6.
  The backlog of 3 s then takes 10 s, a hot origin's events wait over 5 s in its queue, and their retries find no batch. A larger batch needs a new protocol version.
- An event takes six to seven rounds, so rounds of 700 ms miss the 5 s without any queue.
- When certificates lag past the storage target, even a server with an empty queue refuses. That was 0.5% under `bad-shares` on 400 servers.
- Clients of release 0.4.0 still hedge at once.
