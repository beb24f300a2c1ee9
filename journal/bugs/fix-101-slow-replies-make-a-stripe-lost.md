# fix-101: an order deleted a readable stripe if the peers sent slowly

- **Found by:** an independent test of the fixes for 0.5.0, by a model. 0.4.0 does not have it.
- **How it showed:** a stripe was readable only from void shards or from spares. An order named it while the fragment replies took over a request timeout. The members sealed the new generation without it, and deleted its only fragments.
- **Cause:** the rule for a [lost stripe](../current-and-shards.md#lost-stripes) counted only the certified form. Requests for other encodings that had timed out counted as answered.
- **Fix:** the same count must also fail for every other encoding, and a peer has answered only once it has ended that reply too. Silent members count with their spares.
- **Test:** `omitted_bodies::the_shards_of_a_void_order_are_readable_*` in `ledger` drops those requests for a while.
- **Cost:** more stripes wait for an absent member before they count as lost.
- **Not covered:** an import on one member that goes down before any other has fetched the stripe. Its export still has the entries.
