# Development clusters

## Stopping only the processes that `up` started

`cluster down` runs long after `up`, when a recorded PID may belong to another process.

| Option | Why not |
|---|---|
| Compare the command line | A server that the user started by hand for the same home matches too |
| Record the start time from `/proc` | Linux only, and a zombie still matches |
| Ask the server over HTTP | A paused or starting server does not answer |

The choice is a locked PID file that becomes the child's standard input. A file lock belongs to
the open file description, so the kernel holds it exactly as long as the child lives. The server
needs no code for it, which lets the testbed's liars use it too. A copied directory has other
inodes, so `down` on a copy stops nothing.

## Ports

Tests kill and restart servers, so a port is unbound for a while, and a concurrent test could take
it. A search therefore reserves blocks of 32 TCP ports by binding the UDP port with the block's
first number. The reservation needs no lock file and ends with its process.

## Pace

The first round interval was `n * (0.04 n + 3) / cores / 0.55` ms, from the modelled cost of a round. These
single runs were on a 32-core machine that compilers kept saturated, so they are upper bounds:

| Servers | Round interval | `up` until all are current |
|---|---|---|
| 4, with 12 million accounts | 5 ms | 25 s, with 100 s of CPU time to derive the keys |
| 100 | 40 ms | 13 s |
| 400 | 432 ms (default) | Not within 200 s; a second run was stopped at 100 s |
| 400 | 2,500 ms | 62 s |

The first guess for the failure was an expensive code path. A profile was flat, and the metrics of
one server showed that it got 0.019 cores, or about 7.5 cores for the cluster. Rounds took 4 s, so
staleness stayed above the freshness bound of 12.5 s. In its first rounds that server also sent 160
repair requests and received 2,900 messages a round. The likely cause is that repair timeouts scale
with the configured interval and not with the real round time. That guess was wrong too: on an
idle machine 400 servers sent 1.6 repair requests a round. The model of a round's cost was a third of the
truth, and the interval is now `n * (0.17 n + 2) / cores / 0.4` ms; see [baseline.md](baseline.md).

## Allocator

With mimalloc's default of transparent huge pages, an idle server of a 4-server cluster was resident
with 27 MB, and without them with 15 MB. They are off. The effect on throughput is not measured.

## The peak rate on 100 servers

With the settings of `cluster up`, 100 servers saved 12,400 of 30,000 events/s. Five changes together gave a p99 of 4.0 to 4.2 s with
nothing refused: rounds of 220 ms, `verification_load_percent = 10`, `write_payload_once`, day chains of a million steps, and
client requests every 50 ms instead of 5. Their separate gains were not measured.

The defaults now carry that rate: `write_payload_once` from 16 servers, a verification threshold of 30% of a server's share of the cores, and
rounds that lengthen up to threefold while verification lags. Much of the rest was the load generator, which lagged behind the servers' threads.
See [event-cost.md](event-cost.md).

The round interval of `cluster up` is now only a lower bound; see [pacing-by-cpu-time.md](pacing-by-cpu-time.md).
