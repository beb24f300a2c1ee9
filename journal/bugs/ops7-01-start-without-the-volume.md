# ops7-01: one start without the data volume made the intact `data/` a copy

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** the first start after an upgrade, a move or the founding found an empty `data/` on a quorum. With the untouched volumes back, `too_many_lost_disks` remained.
- **Cause:** that start stamped the home for a `data/` that never signed, so the intact one had a lower generation.
- **Fix:** a server with a lost disk and no stamps writes them once it signs, as it does in a home that has a stamp.
- **Tests:** `a_first_start_without_the_data_volume_does_not_make_that_volume_a_copy` fails without the fix. `a_lost_disk_gets_its_first_stamps_once_it_signs` checks that the stamps follow.
- **Limit:** a step of a resume still stamps an empty `data/`. Without that, a snapshot from between `sign` and `finish` could enter its epoch twice in a restored home.
- **Rerun:** the three cases hold. **Cost:** none.
