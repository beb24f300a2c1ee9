# journal-04: retired keys forged receipts that verified with the whole chain

- **Found by:** a model's [review](../membership-review.md), and then an independent test by a model.
- **How it showed:** three retired certificate keys certified an event that was never submitted. `verify --configurations` printed `Valid`.
- **Cause:** the chain bounded retired keys by position and commit index, but within those bounds they could sign any log.
- **Fix:** offline checks refuse a certificate as `superseded` unless `f + 1` of its signers' keys are still present, or a transition has its root. One of an earlier epoch than the last transition is superseded too. **No fix is possible** for a verifier that has no later chain and reaches no server that has one: its inputs equal those of a federation that has never changed.
- **Test:** `an_old_receipt_is_valid_only_while_the_chain_vouches_for_its_certificate` in `client_answers`, and the same in `chains.test.ts`.
- **Cost:** a genuine receipt must be fetched again once most of its signers have left or rotated. An option checks only its signatures.

The commands `sign`, `submit` and `tail` could not be given a chain, so each run trusted the founders unless a listed server was informed. They now take `--configurations`
(`submit_with_a_stored_chain_refuses_retired_keys_without_an_informed_server`). An informed server with a slow chain is [client-73](client-73-one-members-chain-outlasts-the-poll.md).
Expected to fail: "a client refuses the receipt of retired keys without an informed server or a stored chain".
