# ops7-02: `nohup rampart cluster up` stopped its servers on SIGHUP

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** all servers stopped, as they would at a logout.
- **Cause:** `up` and `demo` installed a handler for a signal that was ignored.
- **Fix:** an ignored SIGHUP stays ignored. SIGINT still stops a shell's background job.
- **Test:** `up_ignores_sighup_under_nohup` fails without the fix.
- **Rerun:** the script holds. **Cost:** none.
