# scale/03: names that timed out delayed every other link

- **Found by:** an independent test at scale, by a model.
- **How it showed:** with 133 of 400 names timing out, commits resumed 35 s after a restart, and the watchdog got no message for 60 s.
- **Cause:** all lookups and the watchdog shared a queue of 32 threads.
- **Fix:** lookups have a pool of their own, with up to one thread for each peer, and a peer has one lookup at a time. IP addresses need none.
- **Test:** `network::dial::tests::a_blocked_lookup_of_every_other_peer_delays_no_name`.
- **The first case, rerun:** not rerun; it needs 267 processes on 16 idle cores.
- **Cost:** one sleeping thread for each name whose lookup is pending.
