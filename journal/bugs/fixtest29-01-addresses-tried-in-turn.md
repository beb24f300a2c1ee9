# fixtest29-01, -03 and -04: on Node.js, a name's addresses are tried in turn (open, as client7-04)

- **Found by:** an independent test of the fix of client7-04, by a model.
- **01:** two of four addresses drop packets. After an aborted connection, the next `signEvent` takes 4.5 s, or fails at a round trip of 400 ms.
- **03:** the first address drops packets and the last has no route. `submitEvent` takes 5 to 9 s instead of under 2 s.
- **04:** at 400 ms, every call fails if the working address lies between two that drop packets, or is the first of two of a proxy.
- **Cause:** Node.js cancels one handshake before it starts the next, so no attempt timeout suits both a distant and an unreachable address.
- **Decision:** 01 and 03 are regressions of the fix of client7-04, which is kept: that bug failed every call, and needed only a missing IPv6 route. Parallel handshakes were not tried.
- **Test:** the expected failure of [client7-04](client7-04-typescript-dual-stack.md).
