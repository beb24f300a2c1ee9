# Removing each wait of the proposer and the fetcher

Each row switches one wait off, after [F1](few-twins.md). The figures are the p99 in seconds that `simulate-wide-area` predicts for the same seeds, with rounds of 200 ms. *Failed* means that the run ended without a report.
No wait was deleted.

| Switched off | Attack, servers, Mbit/s | With the wait | Without it |
|---|---|---|---|
| The wait during a burst of proofs | `equivocate-per-server,wide-vertices`, 61, 8 | 2.4, 2.0, 2.0 | 3.8, 3.0, 3.0 |
| The wait before avoided authors with an excluded parent | The same | 2.4, 2.0, 2.0 | 2.4, 3.7, 2.0; one of six seeds failed at 31 servers |
| The wait for expected vertices altogether | `reveal-to-one`, 31, 0.75 | 2.6 to 10.2, median 2.8 | 9.3 to 14.5 |
| Its part beyond half an interval | The same | Two of eight seeds over 5 s | Three; under `withhold-from-some` the worst rose from 6.0 to 8.8 |
| The sole holder's wait | The same | 10.2 and 2.6 in two seeds | Failed, and 11.3 |
| The long wait for active peers beside excluded authors | `equivocate-per-server,wide-vertices`, 31, 0.6 | 11.2 in one of six seeds | 13.4; the others are equal |
| No request for a slot whose pending version may resolve | `withhold-from-some`, 28, 0.9 | At most 6.0 | Up to 21.3 |
| Half a repair interval for a broadcast in flight | Four attacks, 26 runs | Mean 4.6 | Mean 4.5 |
| Four rounds before the same twins are requested again | `equivocate-per-server,wide-vertices`, 31, 0.6 | 8.9, 6.0, 11.2, 7.9, 5.5, 7.6 | 9.3, 6.4, 11.1, 8.2, 5.3, 7.9 |

The last two gain no latency at these sizes. They prevent duplicate replies, whose number grows with `n` and with `f` squared, and neither was run without its wait at 400 servers. They and the long wait
for active peers, which causes [fixtest17-03](bugs/fixtest17-03-slow-peer-beside-excluded.md), are the candidates for deletion.
