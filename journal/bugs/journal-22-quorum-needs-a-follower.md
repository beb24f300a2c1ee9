# journal-22: events take over 5 s once every batch needs recalled followers (open)

- **Found by:** the simulations of [followers](../followers.md).
- **Cause:** a recalled follower must fetch the DAG and the batches while it is still short of CPU time, and `f` others acknowledge nothing.
- **Test:** `followers::events_take_under_5_seconds_when_f_servers_stop_acknowledging_beside_f_followers` is expected to fail.

The time to the first receipt in the simulator, for three seeds each:

| Servers; followers | `f` others stop acknowledging | They crash or pause |
|---|---|---|
| 4; 1 | 2.2 s | 1.1 to 3.1 s |
| 7; 1 | 2.5 to 5.1 s | 2.4 to 3.9 s |
| 7; 2 | 6.8 to 7.7 s | 1.7 to 4.2 s |
| 10; 3 | 7.9 to 11 s | 1.8 to 4.2 s |

In the last two rows of the first case, the next event also took up to 11 s.
