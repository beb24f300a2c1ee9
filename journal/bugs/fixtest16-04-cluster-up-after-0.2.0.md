# fixtest16-04: `cluster up` could not complete an upgrade of 0.2.0 (also fixtest16-05)

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** it failed at every call if one server had no `data/`, or after it was killed itself.
- **Causes:** a lost disk signs no plan of 0.2.0 (ops6-03). And after the copy of ops6-02, no log showed that the upgrade was open. The test of ops6-02 used a plan of the new program.
- **Fix:** `cluster up` starts a new attempt instead, and its directory marks an open one.
- **Tests:** `cluster_up_completes_an_attempt_of_the_previous_release_with_a_short_log` and `cluster_up_continues_after_it_has_copied_the_first_block_of_an_earlier_attempt`.
- **Cost:** such a cluster continues in epoch 2.
- **Rerun:** the case of fixtest16-04 holds. The script of fixtest16-05 no longer finds its moment for the kill, so only the test shows that fix.
