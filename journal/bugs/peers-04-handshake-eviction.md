# peers/04: idle connections evicted every handshake of a distant server

- **Found by:** an independent test of the peer protocol, by a model.
- **How it showed:** beside 1,600 idle connections a second, a restarted server with a round trip of 300 ms got no link.
- **Cause:** the oldest of 384 incomplete handshakes was evicted, whatever its source.
- **Fix:** the source (IPv4 address or IPv6 /64) with the most loses its oldest, and among equal sources those outside `peers` go first.
- **Test:** `network::unauthenticated::tests`.
- **The first case, rerun:** holds: `current` 2.5 s after the restart.
- **Cost:** an eviction counts 384 sources. A sender that shares a member's source address, as behind one proxy, can still evict that member.
