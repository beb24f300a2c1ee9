# ops-51: an import skipped a stripe that an order had changed on one branch of a fork

- **Found by:** an independent test of the operator's tools, by a model. 0.4.0 imports no shards.
- **How it showed:** the discarded branch had sealed an order for a shared entry. All imports of the moved directories failed, and the other entries of that stripe stayed unreadable.
- **Cause:** the import copied only fragments of the sealed form. The same happened if only the kept branch had the order.
- **Fix:** it stores the fragments of the other form as a spare of generation 0, which peers get as [another encoding](../other-generations.md) and verify by the subtree root.
  If an enacted order names the stripe, the spare may have its body. The repair then decodes the stripe, stores 256 fragments without the body, and removes that spare. The command fails until then.
- **Wrong guess:** the first version removed the spare once the member had its own new fragments. Of two importing members, one then had the new form and one the old, and neither decoded. That stalled 3 of 10 runs of the test.
  The second removed it at a start, like other replaced spares. A restart right after the imports then left the stripe unreadable until they were repeated.
- **Rejected:** decoding in the command. A shard and its spare suffice only with four members.
- **Tests:** `imports::an_import_keeps_the_fragments_of_a_stripe_*` and `imports::an_import_of_shards_from_before_an_order_*` in `sealing`.
- **Cost:** each importing member keeps the size of such a stripe. If too few members import, their spares stay, with fewer than 256 fragments of the form with the body.
