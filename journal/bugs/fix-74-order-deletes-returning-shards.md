# fix-74: an order's new generation deleted the shards of stores that returned

- **Found by:** an independent test by a model, of the fix of [doc-07](doc-07-lost-stripe-blocks-handover.md). 0.4.0 does not have it.
- **How it showed:** three of four members gave up their stores, and an order was sealed with zeros for the whole segment. When the stores returned, their intact shards were deleted as replaced.
- **Cause:** the earlier generation's table was retired, so its shard was no base for the new one. If the ordered stripe could be decoded again, its new row also contradicted the sealed table, and the whole new shard was dropped.
- **Fix:** a shard with a retired table is a base. A stripe that the seal has left out stays out.
- **Test:** `lost_stripes::shards_that_return_after_an_order_restore_the_other_stripes` in `simulation`.
- **Cost:** the stripe that the order names is still lost.
