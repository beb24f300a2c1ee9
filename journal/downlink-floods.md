# Flooders with faster links, and the onset of missing acknowledgements

*Measured* figures come from `benchmarks/liars.py` on 31 servers of a development build, on a shared 32-core machine. *Modelled* ones come from `simulate-wide-area`.

## Downlinks

`flood,flood-forwards` from liars with three times the link kept honest downlinks at 0.77 of their rate, and 1.7% of the packets were dropped. The limit on reads allowed exactly that.

| Measured, one run each | p99, s | Refused | Downlink | Load average |
|---|---|---|---|---|
| Before | 12.4 | 36% | 0.77 | About 40 |
| A small TCP window for flooders (U5) alone, in an earlier prototype | 5.6, 5.7 | Under 1% | | Not recorded |
| U5 and the lower limits | 4.6; 5.5 for the worst origin | 0 | 0.71 | 36 to 51 |
| And the rules on credit (kept), with a generator lag of 2 ms | 4.7; 4.9 for the worst origin | 0 | 0.65 | 34 to 55 |
| The same, with generator lags of 107 and 230 ms | 6.5, 7.0 | 4.1, 3.6% | 0.66, 0.68 | 51 to 64 |

Four other runs, two at a time at load averages of 50 to 115, took 7.7 to 13.6 s whatever their settings, and one at 120 did not complete its events. A smaller window could not be compared in them.

| Modelled: 13 servers, 900 events/s, `flood,flood-forwards,bad-shares`, ten times the link, four seeds | p99, s | Refused, % |
|---|---|---|
| Before: a guarantee of `1.25 L / n`, a total of `0.71 L` | 4.9 to 5.1 | 3.9 to 6.5 |
| `1.0 L / n` and `0.6 L` | 2.5 to 3.9 | 0 to 2.8 |
| `0.9 L / n` and `0.55 L` | 2.3 to 4.3 | 0 to 0.6 |
| As kept, with the rules on credit | 3.5 to 4.3 | 0 to 1.6 |

The kept limits follow the author rate, because a small committee's authors need more than `L / n`.

**Credit.** With the lower limits the log of seven overloaded servers grew twice as fast beside a flooder, and a returning server reached only 5% of it. Two older defects caused that.

| Modelled | Share of the log that it reached |
|---|---|
| Lower limits | 5% |
| A request for history no longer lets the flooder send a megabyte of anything | 29% |
| And requested bytes count toward the total, which the flooder had for itself | 100% |

Denying credit to a peer that is marked as flooding failed: it was never marked, because its credit paid for the flood.

## The acknowledgement window

400 real servers refused 13% of the events after the onset of `equivocate-in-turn,no-acks,drop-retries`. Every batch then needs the slowest honest server. Its lag made all acknowledgement
windows congested, and a congested window regrows slowly. The model shows that with the options of `a_slow_server_beside_liars_that_acknowledge_nothing_closes_no_window`.

| Modelled, five seeds | p99, s | Refused, % | Cost |
|---|---|---|---|
| Before | 4.3 to 4.9 | 10 to 14 | |
| The window counts a majority | 4.0 to 4.8 | 0 to 0.3 | The worst p99 of a general shortage of CPU time rose from 5.4 to 6.3 s |
| A quorum may take 1.5 times the target after a timely majority | 4.0 to 4.6 | 0, and once 2.5 | |
| Twice the target (kept) | The same | The same | None in the tests of overload |

Exempting such a batch for good kept a server with half a downlink behind for over a second longer. There, smaller batches do help the slowest server.

## Left open

- **K28** refuses 9 to 15%. Without U4 the mean of six seeds is 11.2% instead of 12.0%, so U4 is not its cause. Equal shares for four liars and three hot servers would refuse about 15% (calculated).
  A relay cannot tell them apart, so only account quotas on forwards could lower it.
- **K27** is unchanged at 6.4 to 7.5 s. Batches within the author rate exceed half of a link, and a limit on reads cannot drop those.
- **K15.** Each of `2f` honest sponsors may need `W` for twins that only it holds, and `W` is 16 vertices of `f` authors. At 1,000 servers that is 3.4 GiB even with 1 KiB for a twin (calculated).
  A smaller `W` blocks ordinary rounds, and a global limit breaks the liveness argument. The bound needs sponsored twins on disk.
