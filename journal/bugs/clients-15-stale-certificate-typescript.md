# clients/15: one liar made every event that TypeScript signed expire

**Found by** an independent test of the clients, by a model. The honest server answered more than 1 s after the liar's old certificate.

**Cause.** The query ended 1 s after the first `current` reply.

**Fix.** Without `f + 1` such replies, the others get the full 5 s. A server that misses those gets 1 s for the next 30 s. The client remembers the highest verified log size, also from receipts. An honest server that is later than that counts as failed.

**Tests.** In `faults.test.ts`: "signing waits for a distant server, and never uses a lower position than before".

**Rerun.** All three events of the TypeScript client were saved.

**Cost.** With fewer than `f + 1` responsive servers in the list and a frozen one, a `signEvent` takes 5 s every 30 s, and the others 1 s.
