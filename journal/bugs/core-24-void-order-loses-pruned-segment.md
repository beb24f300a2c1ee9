# core-24: a resume that voids an order loses the other entries of a pruned segment

- **Found by:** an independent test of the core, by a model.
- **How it showed:** after a resume that voided a sealed order, every position of that pruned segment gave 503 `history_pruned` on all servers, and the repeated order was never sealed.
- **Cause:** members had deleted the shard and the table of the generation that the resume made certified again. Fragments were served and accepted only for that generation.
- **Fix:** see [the decision](../other-generations.md). Replaced tables are kept. An unchanged stripe is served from a shard of any generation. A changed one is decoded from the void generation, and verified by its subtree root.
  A new generation never starts from a void one, and deletes it once it is sealed. No member states `holding` while only void shards have a stripe.
- **Test:** `orders::a_pruned_segment_stays_readable_after_a_resume_has_voided_its_order` in `resume`, and its variant with shard stores. Both got 503 without the fix.
- **Cost:** two files for each erased segment, `table-SEGMENT-GENERATION-replaced` and `shard-tables-SEGMENT`, which 0.4.0 ignores. A failed pass of a fetch takes one more round trip. No message changes its encoding.

## An order that was sealed under 0.4.0

That release stores no `shard-tables-SEGMENT`, so the void shards were unreadable.

- **Wrong guess:** the certified table is gone too. A resume never shortens a stored log, so it voids an order only on servers whose `data/` is older, and has that table. The void shards survive only in shard stores.
- **Fix:** when repair finds a stripe lost, it derives the table of each unrecorded shard of the segment, and records it. Unchanged stripes verify against the certified table, which gives their offsets. The changed ones lie between them.
- **Rejected:** writing the missing records at the upgrade. It does nothing for a resume that precedes the upgrade.
- **Tests:** `omitted_bodies::the_shards_of_a_void_order_are_readable_*` in `ledger`, and `layout::tests`.
- **Cost:** one listing for each attempt to repair a segment with a lost stripe.
- **Still open:** if the order has changed consecutive stripes, and the padded length of one after the first, only those stripes stay unreadable. Their fragments have no redundancy that shows the boundary.
  Only decoding could test a guess, so all members would have to try each one together. `layout::tests::the_second_of_two_*` is expected to fail.
