# daemon/07: control messages exceeded `upload_bytes_per_second`

**Found by** an independent test of the daemon, by a model. One of four servers had an uplink of 100,000 B/s, and sent up to 157,000 B/s.

**Cause.** Vertices and shares never wait, and their rate follows the rounds, which the faster servers set.

**Fix.** A server computes the round in which 1 KiB for each peer fits half of its paced rate. It asks its peers for that interval with the report that a slow disk uses.

**Open remainder.** Peers grant at most 200 ms, because a faulty server could otherwise slow all rounds. An uplink below `11.4 (n - 1)` KB/s can therefore still be exceeded, unless the
operators agree on a longer `round_interval_ms`. That is 36 Mbit/s at 400 servers, which are sized for 200. The 1 KiB is an estimate, which bursts of requests or proofs can exceed.

**Rejected, by reasoning.** Pacing the control lane moves the backlog into the server, whose vertices then arrive ever later. Skipping rounds does not bound shares and aggregates, which follow the commits.

**Tests.** `peers_lengthen_their_rounds_until_the_traffic_of_a_slow_server_fits_its_uplink`. For the remainder, `the_vertices_of_the_longest_granted_rounds_stay_within_any_valid_uplink` shows the mechanism and is expected to fail.

**Rerun.** The case holds (one run): 70,222 B/s in 15 rounds a second, and the slowest post took 0.51 s.

**Cost.** One server with a slow uplink lengthens everybody's rounds: to 68 ms for 100,000 B/s at four servers, and to at most 200 ms. The default uplink causes no report.
