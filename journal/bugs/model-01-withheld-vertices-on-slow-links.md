# model-01: withheld vertices delay commits on slow links

Partly fixed. Found in the wide-area model during the work on [K23](K23-reveal-to-one.md). It was not run on processes, so all figures are predictions. They are for
`--behaviour withhold-from-some --servers 28 --uplink-mbit 0.9 --rate 5 --round-interval-ms 200 --seconds 15 --onset-round 25`.

**Cause.** The servers that the liars omit fetch their vertices in every round. Late replies caused retries, whose duplicates kept a downlink full, with a queue of up to 7 s.
The downlink's meter did not detect that, because it counted vertices of 290 B without their packet headers. Requests for overdue vertices added duplicates at any link rate.

**Fix.** The meter adds the headers of two packets to each vertex, and replies with overdue vertices are limited to a sixteenth of the link.

| Of 50 seeds | p99 over 5 s | Events missing 20 s after the measurement |
|---|---|---|
| Before | 36 | 25 |
| With the headers of one packet | 8 | 2 |
| Now | 5, at most 15 s | 0 |

**Tests.** `latency_limits::commits_take_under_5_seconds_on_slow_links_while_liars_withhold_vertices_from_some` runs four seeds that failed.
`no_seed_takes_over_5_seconds_on_slow_links_…` is expected to fail.

**What remains.** These uplinks have a third of the rate that control messages need at this round interval (daemon/07). In the two worst seeds, one server's uplink queues for 1.6 s, and its own events wait.
`withhold-in-turn` on 40 servers and 1.5 Mbit/s exceeded 5 s in 32 of 156 seeds. It does so in none of the first 15 now, but seeds 16 and 22 took 7 s in every variant before the last.

**Failed attempts.** Treating duplicate replies above a tenth of the link as congestion did about as well, but `f` liars could cause that state. Requesting no slot with a pending version
in that state gained nothing. Letting control messages count for two thirds of the paced rate raised the failures from 2 to 6 of 20 seeds.

**Cost.** A downlink that carries mostly vertices counts as congested earlier, which lengthens the timeouts of its requests.
