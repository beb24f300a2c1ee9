# ops-54: an import of shards returned an erased body to all shards

- **Found by:** an independent test of the operator's tools, by a model. 0.4.0 imports no shards.
- **How it showed:** an order was sealed while its stripe was lost. After an import of moved shards, every member's shard was again the one from before the order.
- **Cause:** that seal keeps the stripe's old row, so the import took the fragments with the body for the sealed ones, and the peers repaired from them.
- **Fix:** it copies fragments into a shard only from a generation that derives from the stripe's last sealed order. Others take the path of [ops-51](ops-51-import-skips-a-changed-stripe.md), after which each member has a spare without the body.
- **Rejected:** refusing the stripe, which would lose its other entries.
- **Test:** `imports::an_import_of_shards_does_not_return_the_body_*` in `sealing`.
- **Cost:** the command must be run twice for such a stripe.
