# daemon/03: each partition made the next recovery slower

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** after three short partitions, commits returned 24 s after the fourth had healed.
- **Cause:** the timeout of a silent link doubled at each expiry, and nobody dialled while the link was open.
- **Fix:** a peer is dialled after eight silent keepalive intervals, whatever that timeout has become. The silent link stays until the new one replaces it, and data on it ends the dial.
- **Rejected or failed:** resetting the timeout after a short healthy period would still have depended on the rhythm of the outages. `TCP_USER_TIMEOUT` does not see a proxy that acknowledges and drops.
- **Test:** `network::tests::a_silent_link_is_replaced_however_long_its_timeout_has_become`.
- **The first case, rerun:** holds: 0.4 to 1.4 s after each of the four partitions.
- **Cost:** none measured.
