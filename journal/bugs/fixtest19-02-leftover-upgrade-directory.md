# fixtest19-02: the directory of an interrupted upgrade misled `cluster up` (also fixtest19-03)

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a new cluster in the same directory got a needless resume. And if disks were lost after the plan, every later call failed.
- **Causes:** since fixtest16-04, the directory alone marked an open upgrade. An existing plan was always reused.
- **Fix:** the marker names the federation, and every call starts a new attempt.
- **Tests:** `cluster_up_ignores_the_upgrade_directory_of_an_earlier_cluster` and `cluster_up_starts_its_upgrade_over_after_disks_are_lost`.
- **Cost:** each interruption after a signature uses up one epoch.
- **Rerun:** both scripts hold. They were adapted to the files' new paths.
