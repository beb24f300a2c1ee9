# client2-04: `nohup rampart submit` ended on SIGHUP

- **Found by:** an independent test of the clients, by a model. It was a regression from the fix of clients/11.
- **Cause:** `submit` installed handlers also for signals that it had inherited as ignored.
- **Fix:** those stay ignored.
- **Test:** `client_faults::tail_retries_while_it_waits_for_current_and_submit_keeps_ignoring_a_signal`.
- **Cost:** none.
