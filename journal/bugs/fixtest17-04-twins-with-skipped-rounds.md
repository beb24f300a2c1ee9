# fixtest17-04: the fetch of an excluded author's chain ended at a skipped round

- **Found by:** a model, by reading, during the fix of [fixtest17-01](fixtest17-01-hidden-chain-with-skipped-rounds.md).
- **How it showed:** only in a unit test. By reading, each skipped round cost two more round trips. In the simulator, pauses of the equivocator lengthened no recovery.
- **Cause:** for an excluded author, the reply to a `ChainRequest` followed only strong edges.
- **Fix:** if its vertex has no strong edge to a requested author, the reply follows the nearest deeper edge group that has one.
- **Test:** `equivocation::the_reply_to_a_chain_request_crosses_the_skipped_rounds_of_an_excluded_author`.
- **Cost:** a reply can reach below the requested rounds, within the same limit of 48 vertices.
