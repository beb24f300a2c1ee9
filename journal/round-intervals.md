# Three round intervals

Ordering cost each of 400 servers about 1.1 MB/s at any load, as much as the payload at the mean of 5,000 events/s. Four default servers at 10 events/s took 0.45 core each.
Both came from one interval for every load. [The manual](../docs/pacing.md) has the resulting rules.

*Modelled* figures come from `simulate-wide-area`, one run each unless stated, without packet headers. *Measured* ones come from a development build on a shared 32-core machine.

## Gains

| Modelled: 400 servers, 5,000 events/s | Rounds | p50, p99 | Sent | Writes a second | With 180 B of headers a write | Cores |
|---|---|---|---|---|---|---|
| One interval | 200 ms | 1.26, 1.52 s | 1.83 MB/s | 2,249 | 2.24 MB/s | 0.24 |
| Light interval | 330 ms | 1.87, 2.27 s | 1.50 MB/s | 1,392 | 1.75 MB/s | 0.17 |

Four servers at 10 events/s took 0.075 core each at a p99 of 0.66 s, and 0.04 core when idle (measured at a load average of 90). With the pacing of `cluster up`, which was the default, they took 0.37 core.
31 servers with the intervals of 400 stayed `current` while idle, at 0.008 core and 337 B for each peer and round (measured before vertices were compact).

A step from no load to the scaled peak refused nothing among 130 modelled servers, and its first second had a p99 of 2.2 s.

## Wrong guesses

**A light interval of 53 ms for four servers.** A round took 6.5 ms of the consensus thread, mostly two pairings and two BLS signatures, so a server still took 0.18 core (measured at a load average of 40). The default is 112 ms.

**Longer rounds only add their own duration to an attack.** That held for 15 of 17 modelled sets of liars, whose worst origin's p99 rose from 1.8 to 2.8 s to 2.3 to 3.7 s (31 scaled servers, a sixth of the peak).
It failed for flooders that also delay their acknowledgements for 32 rounds. One commit then orders those rounds' batches, which longer rounds enlarge, and the fetch beside the flood is close to a collapse.

| `batch-for-quorum,delay-acks,flood-within-rules,request-large-batches` | Worst origin's p99, s | Refused of about 5,000 |
|---|---|---|
| One interval of 200 ms, eight seeds | 3.5 to 5.3, mean 4.2 | 0 to 266 |
| Light interval, five seeds | 3.7 to 8.3, mean 5.7 | 2 to 83 |
| Light interval with 60% of the author rate, four seeds, worst second | 4.5 to 7.6 | 19 to 302 of 9,000 |
| That, and a moving average of 0.7 s instead of 2 s, eight seeds | 3.8 to 5.0, mean 4.4 | 1 to 116 |
| The full author rate, and 200 ms after each sign of a delay, eight seeds | 3.0 to 5.9, mean 4.3 | 0 to 205 |

The lower author rate kept liars from choosing the others' round rate, and was in the program for one commit, "Pace rounds by three intervals". It did nothing against attacks that cost rounds instead of bytes.
On 400 real servers those already took up to 6.4 s at 200 ms, so they must not run at 330 ms. Liars that forward valid events to honest relays can select short rounds anyway.

With the signs of a delay, 15 of the 17 distinct sets ran at 200 to 270 ms, and their worst origin's p99 was 1.8 to 4.4 s. The other two stayed at 330 ms and took 2.6 and 3.0 s.
A tenth of 130 servers and a third of 13 could crash without shortening a round.

On 31 real servers with emulated links (`benchmarks/liars.py --load-factor 0.167`), the worst origin's p99 was 2.3 s without liars, 2.5 s with `reveal-to-one`, 2.6 s with `equivocate-in-turn,no-acks,drop-retries`,
and 3.2 s with `flood,flood-forwards,bad-shares`. The table's attack exceeded 5 s with either interval: 10.5, 6.6 and 5.4 s at 200 ms, and 10.7, 9.9, 4.7 and 7.9 s at 330 ms.
The load average was 105 to 170, and its rounds took 330 to 530 ms, so those runs decide nothing about the interval.

**Timeouts can follow the idle interval.** A quorum's waits of up to 80 intervals would have become 144 s, and the first event after idleness would have found its server stalled, because 1.8 s exceed five light rounds.
Waits now count in the shortest interval, and a round's timeouts start when its idle wait ends.

**Batches suffice to end idleness.** They do for 12 rounds. A batch without acknowledgements would then wait for its expiry at 1.8 s a round, and a restarted server would need 9 s for its first committed vertex. Hence the activity request.
A request that a server receives cannot replace its own, because a liar may have sent it to that server alone.

**Probes can start with the idle interval.** The last proof by a committed vertex is then five light rounds old, and the first report takes two idle ones: 5.2 s in all. Probes start a wave earlier.

## Rejected

| Option | Reason |
|---|---|
| The load from the last 32 commits | It reacts after several seconds, and needs another rule for a server without those commits. The accepted vertices have the same sizes at once |
| Pongs that wait for the next vertex | A peer would report how long it has held the ping, and could so appear nearer than it is. Pongs are 17 of about 250 writes a second of an idle server (calculated) |
