# client7-04: on Node.js, the TypeScript client never connected to a distant dual-stack server

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** the names had an A and an AAAA record, the client had no IPv6 route, and the round trip was 280 ms. Every call failed.
- **Cause:** Node.js cancels the handshake of each address but the last after 250 ms.
- **Fix:** if a request gets no connection after such a cancellation, it is repeated with 4 s for each address. Its origin keeps that timeout until an address exceeds it. A constant 4 s would delay every connection to a name whose first address is unreachable.
- **Test:** in `lookup.test.ts`, "a handshake of over 250 ms succeeds although the name's next address fails".
- **Rerun:** all three calls succeed within 1.3 s.
- **Cost:** it caused [fixtest26-01](fixtest26-01-typescript-unreachable-first-address.md). If the first address drops packets, the connection after a routing error of the last can still take 4 s longer. If the last address drops packets, the first request to a distant server times out, so the first `signEvent` fails. With a round trip above 4 s, only the last address can connect.
- **Expected failure** for a last address that drops packets: "the first handshake stays open beside the attempt of the next address".
