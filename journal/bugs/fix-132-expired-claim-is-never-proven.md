# fix-132: a claim that expired during an outage was never proven

- **Found by:** an independent test of the fix of [fix-114](fix-114-unproven-claim-blocks-reads.md), by a model.
- **Symptom:** the only informed member answered one poll, and was then down for 8 s. On the minimum link, a TypeScript client accepted a cut-off mirror's void receipt in all later lookups.
- **Cause:** an expired claim stayed closed until the chain changed, so no poll asked for its proof or waited for its chain. TypeScript also gave the member only 1 s for the next 30 s ([fix-133](fix-133-recovered-server-misses-short-polls.md)).
- **Fix:** if no other server is `current`, a reply opens the claim again after a failed request for a checkpoint, or after a request for the proof that never ended.
  The first version failed its test in 1 of 10 runs: a concurrent wait missed the expiry, and expired the reopened claim at once. Such a wait now starts again. A reply just before the expiry no longer clears the outage either.
- **Rejected:** doing so beside a `current` server. A liar that alternates failures and claims could then delay every poll by 3 s.
- **Test:** `a_claim_that_has_expired_during_an_outage_of_its_server_is_proven_after_that`, and its twin in TypeScript.
- **Cost:** while no listed server is `current`, such a liar delays a poll by 6 s. It blocks no answer.
- **Remains:** beside an outdated server that calls itself `current`, the returning member's chain must arrive within a poll ([client-73](client-73-one-members-chain-outlasts-the-poll.md)).
