# daemon/12: a DNS lookup suspended a slow handshake

- **Found by:** a reading of the fix of daemon/02, by a model. Not shown on processes.
- **Cause:** `dial_peer` did not poll its extended attempt during the next lookup. With slow lookups, a handshake of over 4 s therefore paused for as long as each lookup took.
- **Fix:** the lookup is part of the new attempt, which runs beside the extended one.
- **Test:** `network::dial::tests::a_slow_handshake_continues_during_the_next_lookup`.
- **Cost:** none.
