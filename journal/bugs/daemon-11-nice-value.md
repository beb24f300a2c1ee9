# daemon/11: a server under `nice` logged warnings

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** `cannot lower the thread's priority` at each start of a pool thread.
- **Cause:** the pools set the absolute nice values 5 and 15.
- **Fix:** they add 5 and 15 to the process's value.
- **Test:** `pool::tests::a_low_priority_is_relative_to_the_nice_value_of_the_process`.
- **The first case, rerun:** holds.
- **Cost:** none.
