# Repairing a few twins

## Problem

A twin that half of the servers reference made each of the others ask every such child's author for the twin's ID, and then for the twin. A quorum needs most of
those children, so a round took two round trips to the farthest site. `twin-each-round` causes that in `f` successive rounds.

## Each change's own gain

The table has the p99 in seconds of seeds 1 to 3, as predicted by `simulate-wide-area --servers 61 --round-interval-ms 200 --uplink-mbit 30 --rate 300 --seconds 5 --onset-round 22`.

| | `twin-each-round` | With `hide-each-round` | `hide-each-round` alone |
|---|---|---|---|
| Before | 3.1, 3.2, 1.9 | 4.1, 3.9, 3.6 | 1.7, 1.4, 1.7 |
| The reply holds up to four twins | 2.8, 3.5, 3.1 | 3.9, 3.6, 3.7 | Unchanged |
| And accepted twins are tried locally | 1.8, 1.6, 1.7 | 2.5, 1.8, 2.0 | Not run |

With `equivocate-in-turn` on 31 servers and 1.2 Mbit/s, 7 of 42 seeds exceeded 5 s before and 2 do now. In the one that was examined, the slow event has 16 KiB, which takes that uplink 3.3 s.

## Wrong guesses

- The plan was the first change alone, and it gained nothing that three seeds show. The distance of the child's author mattered more than the second round trip.
- With the twins before their IDs in the reply, no twin was ever missing, so no chain of twins was requested. A recovery that needs chains took 7 s instead of under 5 s.
- The faster repair left two servers of one seed without allowances exactly three rounds behind, where no pipelined walk started. That walk now starts at three rounds, like the fetch of whole rounds.
