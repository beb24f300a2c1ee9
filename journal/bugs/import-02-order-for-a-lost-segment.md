# import-02: an order made a lost segment impossible to import

- **Found by:** an independent test by a model.
- **How it showed:** the shards of a segment were lost, and an order named one of its entries. `storage import` then failed for the whole segment, with "the source withholds the body" or "differs from the sealed one".
- **Cause:** the sealed form of that stripe has the body, before the next seal and also after one that has left the stripe out. No export may have it.
- **Fix:** the import stores the other stripes in the shard, and that one as a spare of 256 fragments, verified by its subtree root. Peers get it as [another encoding](../other-generations.md), and accept it from one sender if enacted orders name all its stubs.
  An unsealed generation is then built from it. Otherwise each member's repair stores its own fragments of it in a spare.
- **Rejected:** a repeated order that starts a new generation. It changes execution, and the order that clients are shown for a stub.
- **Tests:** `imports::an_import_restores_a_lost_segment_*` in `sealing`, for versions 8 and 9.

## The cause that stayed

- **How it showed:** if the order was sealed without the stripe, the shard keeps its zeros. `shard_repair_delayed` stayed for good, and each member repeated the rebuild, although the entries were readable.
- **Fix:** a shard is complete if its other stripes are intact, and spares have the member's fragments of each such stripe. The check, the scrub and the pruner share that rule.
  The order must be sealed, and the spare must have another root than the sealed one. Otherwise a repair can still restore the shard.
- **Rejected:** ending only the rebuild as complete. Each start would report the shard as missing until all peers had answered.
- **Test:** `omitted_bodies::a_shard_is_complete_once_an_import_*` in `ledger`.
- **Cost:** each start reads such a shard in full. No seal covers the spare, so only its checksum verifies it.
