# daemon/10: silent peers counted as connected for a minute

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** with `max_round_interval_ms = 20000`, an isolated server reported all peers as connected for 60 s.
- **Cause:** the keepalive interval was at least the longest permitted round.
- **Fix:** it follows the configured round, and the timeouts for `unreachable` and for a new dial follow the current round. Only the closing of a silent link still waits for eight of the longest rounds.
- **Test:** `network::tests::a_silent_peer_is_unreachable_whatever_the_longest_round_is`.
- **The first case, rerun:** holds.
- **Cost:** idle links of development clusters carry a keepalive every 6 rounds instead of every 10.
