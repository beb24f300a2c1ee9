# core-24: a resume that voids an order loses the other entries of a pruned segment

- **Found by:** an independent test of the core, by a model.
- **How it showed:** after a resume that voided a sealed order, every position of that pruned segment gave 503 `history_pruned` on all servers, and the repeated order was never sealed.
- **Cause:** members had deleted the shard and the table of the generation that the resume made certified again. Fragments were served and accepted only for that generation.
- **Fix:** see [the decision](../other-generations.md). Replaced tables are kept. An unchanged stripe is served from a shard of any generation. A changed one is decoded from the void generation, and verified by its subtree root.
  A new generation never starts from a void one, and deletes it once it is sealed. No member states `holding` while only void shards have a stripe.
- **Test:** `orders::a_pruned_segment_stays_readable_after_a_resume_has_voided_its_order` in `resume`, and its variant with shard stores. Both got 503 without the fix.
- **Cost:** two files for each erased segment, `table-SEGMENT-GENERATION-replaced` and `shard-tables-SEGMENT`, which 0.4.0 ignores. A failed pass of a fetch takes one more round trip. No message changes its encoding.
- **Not covered:** an order that all members sealed under 0.4.0, which has deleted the earlier table. The void shards stay on the disks.
