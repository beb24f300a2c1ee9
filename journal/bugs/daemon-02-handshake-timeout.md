# daemon/02: links returned only after as long again as the outage

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** behind a proxy that accepted connections and forwarded nothing, the first event was saved 58 s after an outage of 62 s.
- **Cause:** a dial waited for one handshake at a time, and its timeout doubled without a limit.
- **Fix:** `network/dial.rs` starts a new attempt every four keepalive intervals. One earlier attempt continues beside it for the doubling timeout, so any round trip still succeeds. Each attempt resolves the name again.
- **Rejected or failed:** a cap on the timeout would have excluded links slower than the cap, against G4.
- **Test:** `network::dial::tests`, on a paused clock, and `a_silent_link_is_replaced_however_long_its_timeout_has_become` on sockets.
- **The first case, rerun:** holds: 2.1 s after an outage of 62 s.
- **Cost:** a peer whose round trip exceeds a third of the attempt interval (1.3 s by default) connects only through the slow attempt, so after such an outage it can still wait for the doubled timeout.
