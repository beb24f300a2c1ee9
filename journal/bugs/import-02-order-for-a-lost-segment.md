# import-02: an order made a lost segment impossible to import

- **Found by:** an independent test by a model.
- **How it showed:** the shards of a segment were lost, and an order named one of its entries. `storage import` then failed for the whole segment, with "the source withholds the body" or "differs from the sealed one".
- **Cause:** the sealed form of that stripe has the body, before the next seal and also after one that has left the stripe out. No export may have it.
- **Fix:** the import stores the other stripes in the shard, and that one as a spare of 256 fragments, verified by its subtree root. Peers get it as [another encoding](../other-generations.md), and accept it from one sender if enacted orders name all its stubs.
  An unsealed generation is then built from it. Otherwise each member's repair stores its own fragments of it in a spare.
- **Rejected:** a repeated order that starts a new generation. It changes execution, and the order that clients are shown for a stub.
- **Tests:** `imports::an_import_restores_a_lost_segment_*` in `sealing`, for versions 8 and 9.
- **Cost:** if the order was sealed without the stripe, the shard keeps its zeros, and `shard_repair_delayed` stays although the entries are readable.
