# ops-53: replacing disks in turn destroyed the stripe of a void order

- **Found by:** an independent test of the operator's tools, by a model. 0.4.0 cannot read such a stripe at all.
- **How it showed:** a resume had voided a sealed order. Each wiped member was `current` within 10 s, and after the third the stripe was unreadable everywhere.
- **Cause:** the repair decoded the void form, and kept it only if enacted orders named all its stubs. It then counted the stripe as lost, which ends a restoration.
- **Fix:** it stores its fragments of every form that it accepts, as a spare. Without an enacted order for the stripe that spare has generation 0, so a reader needs no listing. The seal of a repeated order removes it.
  New members get it in the same way.
- **Rejected:** staying `catching_up` until the order is repeated, which needs the policy's keys and can take its grace period.
- **Test:** `omitted_bodies::members_that_are_wiped_in_turn_keep_the_stripe_of_a_void_order_*` in `ledger`.
- **Cost:** one more read for each request for another encoding, and one encoding of the stripe in each round of the repair.
