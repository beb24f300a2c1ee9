# lead-03: `cluster up --detach | head -1` left no server running

- **Found by:** an independent test, by a model, as a lead that it had not repeated.
- **How it showed:** for a copied cluster, whose first line is a note, the command failed with "Broken pipe" and stopped its four servers. Without a note, one run in six failed too, but kept them.
- **Cause:** a failed write of the result counted as a failed start.
- **Fix:** with `--detach`, a closed pipe is no error, as in `tail`. Other write errors remain errors.
- **Test:** `detached_servers_keep_running_if_stdout_is_a_closed_pipe` fails without the fix.
- **Rerun:** the copied cluster keeps running. **Cost:** none.
