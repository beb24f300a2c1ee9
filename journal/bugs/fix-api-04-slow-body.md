# fix-api-04: a slow body no longer got 408 after 10 s

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a body that grew by 1 KiB every 8 s had no reply after 104 s.
- **Cause:** the fix of api/10 restarted the timeout after each KiB, against A18.
- **Fix:** that change is undone.
- **Test:** `a_slow_body_times_out_however_steadily_it_grows`, which replaces the test of the undone rule.
- **The first case, rerun:** not rerun.
- **Cost:** a request must fit 10 s of the client's uplink, as in release 0.2.0.
