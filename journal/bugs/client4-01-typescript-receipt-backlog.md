# client4-01: TypeScript reported saved events as `unknown` at 100 events/s

**Found by** an independent test of the clients, by a model. On four healthy servers, the latency of `submitEvent` grew to its timeout, and most calls returned `unknown` for events that were in the log.

**Cause.** Events that are sent one by one get distinct certificates, and each costs a pairing check of 20 to 40 ms. The submission also took its own queue delay for a slow server, and asked further ones.

**Fix.** While computations are queued, up to 64 verified events are sent together, so their receipts share certificates. A hedge waits for the check of a receipt that has arrived. A server's first receipt for an event is checked before the events of later calls; without that, a burst of 3,000 calls gave 381 `unknown`. Its further receipts have no priority, or a liar could starve the queue.

**Tests.** In `backlog.test.ts`, these fail without the fix:

- "queued submissions are sent in groups of up to 64"
- "a submission asks no further server until its queued receipt proves invalid"
- "a receipt is checked before the event of a later submission"

**Rerun.** The original script at 100 events/s, one run each. The process had about 60% of a core.

| Events | Duration | `unknown` | Median latency in the last 10 s |
|---|---|---|---|
| Signed in advance, before the fix | 30 s | 844 of 3,000 | 30 s |
| Signed in advance, at the same time | 30 s | 0 | 3.5 s |
| Signed in advance | 60 s | 0 | 0.8 s |
| With `signEvent` | 60 s | 0 | 9.2 s |

**Cost.** On a busy client, an event waits for up to one further pass of the queue before it is sent. An invalid receipt delays a hedge until its check has ended.

A call whose timeout ends while it waits for CPU time still gives `unknown`.
