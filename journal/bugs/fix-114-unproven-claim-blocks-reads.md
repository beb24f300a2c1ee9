# fix-114: one liar's unproven claim blocked reads from a server that is not current (partly open)

- **Found by:** an independent test of the fix of [client-49](client-49-chain-outlasts-the-poll.md), by a model.
- **Symptom:** a client lists an honest mirror in `no_quorum`, and a liar that names a false `committee_digest` and answers 503 to all else. `fetchEvent` of a saved event always throws, `followFeed` delivered nothing in 12 s, and `rampart tail` exits with 1.
- **Cause:** `hasCredibleClaims` in `claims.ts` and `has_credible_claims` in `claims.rs` counted one claim against one reply that is not `current`, also after the claim has expired. A 503 never refuted it.
- **Fix:** that rule is gone. Up to `f` claims count only with a [proof](../proven-claims.md), which an honest member sends even if it refuses or delays the chain.
- **Tests:** "an unproven claim of later signers does not block a lookup on an honest server that is not current" in `polls.test.ts`, which was expected to fail, and `an_unproven_claim_does_not_block_a_lookup_on_a_server_that_is_not_current`. Their liars also offer a forged header, a void one, and that of a change of parameters.
- **Cost:** a client's first call waits 9 s beside such a liar, and so does a poll after each outage that the liar feigns. Up to `f` informed servers of 0.4.0 whose chain does not arrive no longer outweigh a cut-off mirror ([client-73](client-73-one-members-chain-outlasts-the-poll.md)).
- **Open:** if every honest listed server has missed a real change of parameters, a liar can send its header and withhold the change. The header of a change of keys has the same fields, so the client must refuse.
  That ends when any listed server has the change. Expected to fail: the first assertion of "a proven change of parameters blocks a client only until a server delivers it".
