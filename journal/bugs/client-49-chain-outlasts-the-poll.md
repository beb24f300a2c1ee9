# client-49: a poll confirmed void receipts while the chain was still arriving

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** on the minimum link, a cut-off mirror's void receipt was accepted, although three members had answered the poll with a later epoch and new keys.
- **Cause:** the poll's 3 s also covered the chain, and a poll that had timed out counted as a confirmation.
- **Fix:** the client records which servers name unknown signers. It accepts no certificate while `f + 1` do, or half of those that have replied if no other is `current`. A claim ends when the chain proves or lacks it, or with the server's next reply. The first attempt took an aborted download in TypeScript for a refutation, which only the rerun of the script showed. It also counted a claim before any other server had answered the poll, so a fast liar failed 2 of 10 lookups.
- **Rejected:** waiting for every server's chain. One liar could then delay each command for as long as it sends 8 kbit/s.
- **Test:** `no_receipt_counts_while_the_chain_of_the_polled_members_has_yet_to_arrive` in `client_answers`, and its twin in TypeScript.
- **Cost:** such calls fail or retry until the chain has arrived. Up to `f` informed servers beside a `current` outdated one were left to [client-73](client-73-one-members-chain-outlasts-the-poll.md). The rule about half of the replies caused [fix-114](fix-114-unproven-claim-blocks-reads.md), and [proofs](../proven-claims.md) have replaced it.
