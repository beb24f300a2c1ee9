# fixtest22-01: a server's events are late after a partial cut heals

Fixed on four servers. From five on it is usually shorter, but open. Over ten servers were not measured.

- **Found by:** an independent test of the fix of [fixtest17-01](fixtest17-01-hidden-chain-with-skipped-rounds.md), by a model.
- **How it showed:** four to seven processes had round trips of 250 to 380 ms, and one reached only a nearby server for 5 to 20 s. After its links healed, its events had a p99 of up to 12 s, and of 28 s with a `gc_depth` of 200. Other servers' events were timely. Release 0.2.0 has it on five to seven servers.
- **Cause:** the disconnected peers report the server, so it is avoided, and its chain grows without references. A trace of five simulated servers with a `gc_depth` of 200 shows two delays. Peers fetched the chain one vertex in each round trip, because its author was their only source, and got a `ChainRequest` only during a stall. Then it was released from the floor, at most four rounds for each proposal, and at times only as fast as it grew.
- **Fix on four servers:** the lower threshold of [K23](K23-reveal-to-one.md) (`0467a0a`) is undone, so two reports avoid no author. With it, the simulated latency was 7.3 s, and 28 s with a `gc_depth` of 200.
- **Partial fix from five servers on:** an author also gets a `ChainRequest` for the rounds before its link was established. On five to ten simulated servers, the highest latency fell from 7.8 to 4.6 s, and from 36.5 to 20.4 s with a `gc_depth` of 200.
- **Tests:** `distance::events_commit_in_under_5_seconds_after_a_partial_cut_of_four_servers` and `…_six_servers`, which took 7.1 s. The one for `…_five_to_seven_servers` is expected to fail.
- **Rerun:** with the default `gc_depth` on saturated cores, six and seven processes had a p99 of 1.9, 4.5, 5.4, 5.4, 11.1, 11.8 and 14.9 s. Five runs without the partial fix had 7.3 to 15.2 s. The three slow runs had seven servers and round trips of 250 ms, and are not traced.
- **Failed attempts:** measuring an author again in the next proposal after a release, and not in the next period of four rounds, left 28 s with a `gc_depth` of 200. Announcing the rounds that exceed one `Held` message changed nothing. With the second fix, a score of at most 16 for vertices from before a connection gave 4.1 to 7.5 s with a `gc_depth` of 200. It was not kept, because a liar could shorten its avoidance by reconnecting.
- **Cost:** on four servers, every round beside a liar that reveals its vertices to one server waits for a fetch, as in 0.2.0.
