# U5: a backup from before the first start began a second log

- **Found by:** an independent test of the operator's tools, by a model; a second one confirmed it (ops-03).
- **How it showed:** three of four homes were restored from copies made after the founding, while the fourth was down. They issued a second receipt for position 1.
- **Cause:** the copy held `data/new-server`.
- **Fix:** `init` writes the stamp of [K1](K1-old-copies.md), so such a home is a detected copy. Homes that an earlier release created have none until their next start.
- **Test:** `a_home_that_was_copied_before_its_first_start_is_a_copy`.
- **The first case, rerun:** holds.
- **Cost:** founders who move their homes to another file system before the first start may wait until all servers have started.
