# daemon/01: one failed thread start stopped a server for good

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** with a limit on threads for a few seconds, commits, days or submissions stopped for good, while `/livez` was 200.
- **Cause:** a pool whose threads had all exited left a job queued when the next thread failed to start, and nothing tried again.
- **Fix:** every pool starts one thread with the server, and its last thread never exits. A failed start of a further thread only lowers the parallelism.
- **Rejected or failed:** a retry timer would have stalled the server for as long as the limit held.
- **Test:** `pool::tests::a_job_after_an_idle_period_needs_no_new_thread`.
- **The first case, rerun:** all three variants hold.
- **Cost:** about a dozen sleeping threads for each server.
