# daemon6-04: a failed start hung beside a blocked log, and ignored SIGTERM

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** with a port in use, and a full pipe as standard error.
- **Cause:** the last error was written without a timeout, while the signal handlers were still installed.
- **Fix:** a failed `run` exits after 3 s at the latest.
- **Test:** `a_failed_start_exits_beside_a_blocked_log_pipe`.
- **Rerun:** the process exits with 1.
- **Cost:** none.
