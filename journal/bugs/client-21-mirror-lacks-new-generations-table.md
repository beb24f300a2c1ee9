# client-21: after an order, a mirror of a mirror never got the older history

- **Found by:** an independent test by a model.
- **Symptom:** the joiner's backfill stopped at the segment of the order's target, with no cause in the status.
- **Cause:** only members compute the table of a new generation, and a mirror fetched it only for a read of the pruned segment. The joiner needs all tables, newest first.
- **Fix:** the check of the stored tables also visits each new generation, and fetches a missing table.
- **Test:** `a_mirror_fetches_the_table_of_a_new_generation_for_the_mirrors_that_join_from_it`.
- **Cost:** one table for each new generation on a mirror.
