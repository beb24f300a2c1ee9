# shard-02: a shard with a lost stripe kept its old indexes after a change of members

- **Found by:** a model's reading of the rebuild, for [import-02](import-02-order-for-a-lost-segment.md).
- **How it showed:** a member lacked one lost stripe of a segment, and was assigned other indexes. It computed them for the segment's other stripes, discarded them, and counted the shard as done. Those stripes then needed more than `f + 1` members.
- **Cause:** a rebuild with a lost stripe replaced the shard only if it had gained a whole stripe.
- **Fix:** it also replaces a shard whose indexes differ.
- **Test:** `shard_restoration::a_shard_with_a_lost_stripe_gets_its_new_indexes_*` in `ledger`.
- **Cost:** none.
- **Limit:** a member that still has fragments of the lost stripe keeps its shard unchanged, because a shard has the same indexes for all stripes, and those fragments may yet decode. Such members have fewer than 256 fragments together.
