# fix-consensus-01: a name with a dead address never got a link over a slow path

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** with a dead IPv6 address and a round trip above 2 s, no link formed in 70 s.
- **Cause:** a regression of the fix of scale/02: the one extended attempt was always that to the dead address.
- **Fix:** an attempt that has a TCP connection replaces an extended attempt that has none.
- **Test:** `a_slow_handshake_completes_beside_a_dead_address`.
- **The first case, rerun:** all links form after 10 s.
- **Cost:** none. A dead first address still delays the first link by 4 s.
