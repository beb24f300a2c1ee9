# fixtest18-05: a start with too few threads panics

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** at a limit of 3 threads the process aborted. With a full pipe as standard error, it hung and ignored SIGTERM.
- **Cause:** the runtime panics if it cannot start the first thread of a pool, and has no call that returns this error.
- **Open:** no fix was tried. No server can run under such a limit, so only the form of the failure is wrong.
- **Expected failure:** `a_start_without_threads_exits_with_1`.
