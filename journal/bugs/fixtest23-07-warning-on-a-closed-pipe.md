# fixtest23-07: a warning aborted a command whose standard error was a closed pipe

- **Found by:** an independent test of the fixes to resumes and `cluster`, by a model.
- **How it showed:** `cluster up --detach 2>&1 | true` ended with SIGABRT at a warning of the upgrade from 0.1.0.
- **Cause:** `eprintln!` panics on `EPIPE`.
- **Fix:** every warning uses `print_diagnostic`, which ignores write errors.
- **Test:** `a_warning_does_not_fail_a_command_whose_stderr_is_a_closed_pipe`.
- **Cost:** warnings are escaped and indented as errors are.
