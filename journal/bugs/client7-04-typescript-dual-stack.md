# client7-04: on Node.js, the TypeScript client never connected to a distant dual-stack server

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** the names had an A and an AAAA record, the client had no IPv6 route, and the round trip was 280 ms. Every call failed.
- **Cause:** Node.js cancels the handshake of each address but the last after 250 ms.
- **Fix:** if a request gets no connection after such a cancellation, it is repeated with 4 s for each address. Its origin keeps that timeout until an address exceeds it. A constant 4 s would delay every connection to a name whose first address is unreachable.
- **Test:** in `lookup.test.ts`, "a handshake of over 250 ms succeeds although the name's next address fails".
- **Rerun:** all three calls succeed within 1.3 s.
- **Cost:** it caused [fixtest26-01](fixtest26-01-typescript-unreachable-first-address.md). If the first address drops packets, the connection after a routing error of the last can still take 4 s longer. If the last address drops packets, the first request to a distant server times out, so the first `signEvent` fails. With a round trip above 4 s, only the last address can connect.

## Later addresses that drop packets

A pending connection learned of a working earlier address, but kept waiting for the last one. Each cancelled address is now probed at once.
If the probe connects and the request has not within 300 ms more, the request restarts, and that address is tried first from then on.

| The name's addresses; a handshake takes 1 s | First and second request before, in s | Now |
|---|---|---|
| Working, dropping | Fails after 15; 1.0 | 2.6; 1.0 |
| Dropping, working, dropping | Fails after 15; 5.0 | 2.9; 1.0 |
| Working, refusing | Fails; 2.6 | 2.6; 1.0 |
| Both working | 1.3; 1.3 | 1.3; 1.0 |
| Working, no route | 1.3; 1.0 | 1.3; 1.0 |

One run each, on loopback with a firewall that drops each first SYN. Two attempts failed: restarting as soon as the probe connects, and waiting for the probe after a routing error.
Each took one of the last two rows, which are the common ones, to 2.3 s, and so beyond a poll's 3 s on the minimum link.
Racing the sockets in an agent of the client's own would need no second handshake, but would bypass the global agents, where users configure proxies.

- **Tests:** the two in `lookup.test.ts` that end in "drops packets". The first replaces an expected failure that only counted lookups.

## A first address that drops packets, and a last one without a route

After the routing error, the repeated request started with the first cancelled address, and waited 4 s for it although the probe of another had connected.
It now restarts if that happens and it has not connected within 300 ms more.

- **Test:** "a distant address does not wait for a first one that drops packets, although the last has no route". It takes 4.7 s and fails without the fix.
- **Open:** a proxy's agent opens its connections with its own options, so the client cannot raise their attempt timeout. The application can, with `net.setDefaultAutoSelectFamilyAttemptTimeout`.
  The client does not, because that setting affects the whole process. Expected to fail: "a handshake of over 250 ms with a proxy succeeds although its name's next address fails", whose agent is a mock.
