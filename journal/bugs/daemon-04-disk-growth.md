# daemon/04: `low_disk_space` came about a day before the disk was full

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** under light load the status reported 0.42 GB a day, while the log grew by 2.4 GB.
- **Cause:** the estimate counted events and no certificates. One sample outside `current` also discarded the last hour.
- **Fix:** the growth comes from the log's stored bytes, over those intervals of the last hour in which the server was `current`.
- **Test:** `the_estimated_size_is_close_to_that_of_the_files` and `growth_excludes_a_catch_up_and_keeps_the_samples_before_it`.
- **The first case, rerun:** holds: the status has 2.11 GB a day for a growth of 1.82, and the cause appears.
- **Cost:** none.
