# doc-07, ops-38: a lost stripe blocks handovers and delays other repairs

- **Found by:** a model's reading of the manual (doc-07), and an independent test of the operator's tools, by a model (ops-38).
- **How it showed:** with one segment's shards lost on three members, a replaced member stayed `leaving`. Each such segment also held up the repair of all later ones for 20 s in every round.
- **Cause:** `holding` required every shard, and a rebuild ended only by its timeout.
- **Fix:** the answers of the peers [prove a stripe lost](../current-and-shards.md#lost-stripes) within a round trip. `holding` does not wait for such a stripe. Pruning gets priority for a segment only once.
- **Orders:** one for any position of such a segment was never sealed, and 16 such stripes blocked all later orders. In a new generation a lost stripe now keeps its sealed row, which all members know, and has zeros in the shards.
- **Rejected:** a parameter that lists abandoned segments. It needs a proposal and a protocol version, and gives up the segment's other stripes.
- **Tests:** `omitted_bodies::a_lost_stripe_blocks_no_new_generation`, `shard_restoration::a_lost_stripe_keeps_no_member_waiting_and_the_rest_of_its_segment_survives`, `pruning::a_lost_stripe_does_not_block_a_handover` in the simulator.
- **Cost:** an order that names the lost stripe deletes its remaining fragments. An absent archive may compute another table, so such a generation waits until [all members tolerate that](../omitted-bodies.md).
