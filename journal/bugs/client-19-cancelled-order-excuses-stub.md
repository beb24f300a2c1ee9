# client-19: a cancelled order excused a stub

- **Found by:** an independent test by a model.
- **How it showed:** one server replayed a stub with its approved order, after the cancellation and the grace period. `fetchEvent` and `tail` returned the stub.
- **Cause:** the clients took the chain and the day from that server alone, and applied the new grace period to the order that its change had cancelled.
- **Fix:** an order excuses nothing after a transition that changes the policy. Before each reply with such a stub, the clients fetch the chain and the day from `f + 1` servers.
- **Test:** `a_cancelled_order_excuses_no_stub` in `client_answers`, and the same in `answers.test.ts`.
- **Cost:** one more round trip for a page with a stub of an approved order.
