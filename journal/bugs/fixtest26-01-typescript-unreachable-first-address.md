# fixtest26-01: on Node.js, the TypeScript client waited 4 s for an unreachable first address

- **Found by:** an independent test of recent fixes, by a model. It was a regression of the fix of [client7-04](client7-04-typescript-dual-stack.md).
- **How it showed:** each name's first address dropped packets. With one or three APIs down, `submitEvent` took 5.8 or 9.7 s instead of 1.4 or 2.2 s. After an outage of the client's network, `signEvent` took 5.3 s at a round trip of 150 ms, and failed at 600 ms.
- **Cause:** any failure after a cancelled handshake raised the origin's attempt timeout, including `ECONNREFUSED` from the working address and the caller's abort.
- **Fix:** after those two failures, the timeout rises only if a TCP probe of a cancelled address connects. Never raising it would leave a distant server unreachable if its last address refuses or drops connections. A connection that is still pending after 3 s probes too; without that, the first submission to such a server took 10.9 s instead of 6.0 s.
- **Tests:** in `lookup.test.ts`, the two that end in "for a cancelled address that does not connect". The probe after 3 s has no test of its own.
- **Rerun:** the submissions take 1.5 and 2.6 s, and `signEvent` 0.8 and 1.8 s. The calls of client7-04 succeed within 1.2 s.
- **Cost:** a refusal after a cancelled handshake is reported 300 ms later. The probe of an unreachable address can delay the exit of the process by up to 4 s (not measured).
