# crash-01: a crash of many peers takes a core from every survivor

**Found by** a model, in the samples of a run on separate hosts.

## How it showed

When 133 of 400 servers were killed at peak load, rounds stopped for about 2 s on 200 hosts, in 0.3.0 and 0.4.0. Neither the model nor 31 processes showed that.
On 100 hosts without a slow one, the rounds did not stop. But in the 2 s after the crash each survivor's `resolver` thread ran for 1.0 to 1.15 s and its main thread for another 0.2 s,
beside about 0.6 core for all other work. Afterwards they still took 0.1 core.

## Cause

Each lost peer was dialled again after 0.1, 0.2, 0.4 and 0.8 s, about 570 dials in 2 s. Each dial parsed `/etc/hosts`, which took 2 ms for 100 hosts, so about 4 ms for 200.
With exactly a quorum alive, the slowest host needs that CPU time for every round. That this caused the pause is an inference: fast hosts have none, and [a recalled follower](../time-at-full-size.md#second-question) causes one too.
Local tests use IP addresses, and the model has no dials.

Wrong guesses: vertices of the killed servers that only a few had received (a server fetched at most 6), and the wait for expected authors (62 ms, once).

## Fix

The parsed files are kept while their bytes are unchanged. After a failed dial the backoff is at least 25 ms for each member without a link, so the crash causes 133 dials at once and 40 a second afterwards.

Cost: while a third of 400 servers are unreachable, the second dial of a peer comes after 3.3 s instead of 0.2 s. A server that starts dials all its peers at once, as before.

Tests: `many_absent_peers_are_not_dialled_at_the_shortest_backoff`, `the_files_are_parsed_again_only_after_a_change`.
