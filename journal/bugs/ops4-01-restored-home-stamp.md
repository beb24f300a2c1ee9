# ops4-01: snapshots of `data/` beside restored home stamps forked the log

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** two of four servers got a snapshot of `data/` and a `tar` archive of the rest of the home, beside a lagging server and an absent one. About 50 positions got a second receipt.
- **Cause:** the home's stamp vouched for the generation although its creation time showed it to be a copy.
- **Fix:** a copied stamp in the home makes `data/` a suspected copy, unless the previous start found one too, as in a container image or a read-only home.
- **Rejected:** treating it as a missing stamp. A snapshot from the next run would then pass in a home without a stamp, which it did not before.
- **Tests:** `a_snapshot_of_data_beside_a_restored_home_stamp_is_a_copy`, `data_beside_a_home_stamp_that_is_restored_for_each_start_is_suspected_only_once`.
- **The first case, rerun:** holds.
- **Open, in [K1](K1-old-copies.md):** a snapshot from a run beside a copied stamp, restored beside a copied stamp again, has the inputs of such a container's restart.
- **Cost:** a start beside a copied stamp needs the replies of all servers or of a signing quorum ([core2-03](core2-03-moved-servers-wait.md)), unless the previous start found such a stamp and no other sign of a copy. That wait can recur ([fixtest10-01](fixtest10-01-copied-home-stamp-is-suspected-again.md)). The stamp has one more field, which defaults to `false`.
