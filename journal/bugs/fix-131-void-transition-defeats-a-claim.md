# fix-131: a void transition defeated the proof of a claim

- **Found by:** an independent test of the fix of [fix-114](fix-114-unproven-claim-blocks-reads.md), by a model.
- **Symptom:** a cut-off mirror had a void change of keys and a void post. On the minimum link, a new TypeScript client accepted that receipt beside an informed member.
- **Cause:** the client imported the void transition 1, and asked the member for the handover after it, which does not exist. The member's chain took three requests, so the claim expired first.
- **Fix:** the client asks for the handover of each known committee, newest first. A header also counts if its certificate proves that a resume has voided the end of the chain, and blocks the client until it knows that epoch.
  If no other server is `current`, a claim gets 6 s instead of 3 s for those requests.
- **Rejected:** removing the void transition on the header's word. The mirror's next reply would add it again, because the member's own checkpoint still has unknown signers.
- **Test:** `a_member_proves_its_claim_although_the_client_has_imported_a_void_transition`, and its twin in TypeScript.
- **Cost:** a server without a proof gets one request for each known committee, until its claim expires.
- **Remains:** if the void transition has replaced most keys, the header proves nothing, as in [client-39](client-39-stripped-order-and-replayed-change.md). The member's chain must then arrive in time ([client-73](client-73-one-members-chain-outlasts-the-poll.md)).
