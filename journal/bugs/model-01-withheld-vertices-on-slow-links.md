# model-01: withheld vertices delay commits on slow links

Open, and not investigated. Found in the wide-area model during the work on [K23](K23-reveal-to-one.md), with and without that fix. It was not run on processes.

| Options, beside `--round-interval-ms 200 --seconds 15 --onset-round 25` | Predicted p99 |
|---|---|
| `--behaviour withhold-from-some --servers 28 --uplink-mbit 0.9 --rate 5` | Over 5 s in 17 of 20 seeds, and over 20 s in 13 |
| `--behaviour withhold-in-turn --servers 40 --uplink-mbit 1.5 --rate 10` | Over 5 s in 40 of 156 seeds, and in 32 with the fix of K23 |

With seed 3 and 90 s, commits continue, but the p99 is 54 s and half of the events are refused. Rounds stay near 200 ms, and the time goes into the certificates, so some honest servers probably lag. The minimum charge of a reply, which slows [K26](K26-equivocation-in-turn.md) on such links, is a suspect.

**Test.** `commits_take_under_5_seconds_on_slow_links_while_liars_withhold_vertices_from_some` is expected to fail.
