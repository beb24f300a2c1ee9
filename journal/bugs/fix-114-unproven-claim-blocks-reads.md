# fix-114: one liar's unproven claim blocks reads from a server that is not current (open)

- **Found by:** an independent test of the fix of [client-49](client-49-chain-outlasts-the-poll.md), by a model.
- **Symptom:** a client lists an honest mirror in `no_quorum`, and a liar that names a false `committee_digest` and answers 503 to all else. `fetchEvent` of a saved event always throws, `followFeed` delivered nothing in 12 s, and `rampart tail` exits with 1.
- **Cause:** `hasCredibleClaims` in `claims.ts` and `has_credible_claims` in `claims.rs` count one claim against one reply that is not `current`, also after the claim has expired. A 503 never refutes it.
- **Trade-off:** the same replies come from a cut-off mirror with a void receipt, beside an honest member whose chain has yet to arrive. The client cannot tell the two cases apart, so any time limit on the claim brings client-49 back for a chain that takes longer. The present rule prefers an error to a void receipt.
- **Next fix to try:** stop counting up to `f` claims once their servers have refused the chain for a long time, and keep counting those whose download is open. An overloaded honest member would then be ignored, and a liar could still block with a slow reply.
- **Test:** "an unproven claim of later signers does not block a lookup on an honest server that is not current" in `polls.test.ts`, expected to fail. In its control the liar only answers 503.
