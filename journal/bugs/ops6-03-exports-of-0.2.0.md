# ops6-03: a resume from exports of 0.2.0 passed every step, and commits stayed stopped

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** after `f + 1` lost disks, all servers reported `too_many_lost_disks` in the new epoch. A second resume cured it.
- **Cause:** those exports do not identify their `data/`, so no lost disk could become intact.
- **Fix:** a recovering server signs no plan that identifies fewer directories than a quorum, and says to export again.
- **Test:** `a_lost_disk_signs_no_plan_from_exports_of_the_previous_release`.
- **Cost:** none.
- **Rerun:** the original script now ends at the new refusal of `sign`.
