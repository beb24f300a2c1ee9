# client2-07: one transient error let a liar choose the TypeScript expiry position

**Found by** a model, as a lead. A test with mocks confirmed it: the honest server reset one connection, and `signEvent` used the liar's old certificate.

**Cause.** A failed checkpoint request was final.

**Fix.** It is retried four times, 250 ms apart, until `f + 1` servers have replied as `current`. A server that has failed all retries gets none until it replies again.

**Limit.** If every listed honest server fails for longer, a liar can still give an old position, but none below one that the client has seen.

**Tests.** In `faults.test.ts`: "signing retries a failed request beside a stale liar, unless the server stays down".

**Cost.** With fewer than `f + 1` `current` servers, the first signing after a server goes down takes 1 s longer.
