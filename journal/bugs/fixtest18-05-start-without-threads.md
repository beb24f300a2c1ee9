# fixtest18-05: a start with too few threads panics

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** at a limit of 3 threads the process aborted. With a full pipe as standard error, it hung and ignored SIGTERM.
- **Cause:** the runtime panics if it cannot start the first thread of a pool, and has no call that returns this error. The timer that ends a failed start needed a thread too.
- **Fix:** `rampart run` has a panic hook that reports this one panic as an error and exits with 1. The timer is `SIGALRM`. A program that calls `run_server` itself still gets the panic.
- **Tests:** `a_start_without_threads_exits_with_1` and `a_start_without_threads_exits_beside_a_blocked_log_pipe` fail without the fix. The first expected a failure at every limit up to 99, where a server runs. It now covers every limit below the first at which the server replies.
- **Rerun:** limits 1 to 12 exit with 1, within 4.2 s beside a full pipe.
- **Cost:** the hook depends on the text of Tokio's panic, which those tests check.
