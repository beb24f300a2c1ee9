# doc-07, ops-38: a lost stripe blocks handovers and delays other repairs

- **Found by:** a model's reading of the manual (doc-07), and an independent test of the operator's tools, by a model (ops-38).
- **How it showed:** with one segment's shards lost on three members, a replaced member stayed `leaving`. Each such segment also held up the repair of all later ones for 20 s in every round.
- **Cause:** `holding` required every shard, and a rebuild ended only by its timeout.
- **Fix:** the answers of the peers [prove a stripe lost](../current-and-shards.md#lost-stripes) within a round trip. `holding` does not wait for such a stripe. Pruning gets priority for a segment only once.
- **Still open:** an order for a position in such a segment is not sealed, because no member has a complete new shard to attest to. `lost_stripes::an_order_is_sealed_in_a_segment_with_a_lost_stripe` is expected to fail.
- **Tests:** `shard_restoration::a_lost_stripe_keeps_no_member_waiting_and_the_rest_of_its_segment_survives`, `pruning::a_lost_stripe_does_not_block_a_handover` in the simulator.
- **Cost:** none.
