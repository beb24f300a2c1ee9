# ops7-03: `cluster down` in another PID namespace ended unrelated processes

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** with `up` in a child namespace, `down` ended the four processes that had the servers' PIDs in the parent, and no server.
- **Cause:** the lock on `server.pid` is visible in every namespace, but the PID is valid in one.
- **Fix:** on Linux, a signal goes to the process whose standard input is that file's inode.
- **Test:** `down_spares_a_process_that_has_the_pid_of_a_server_in_another_namespace` fails without the fix.
- **Limit:** the stored PID is still used if `/proc` denies access to that process and shows no other one with the file. For a `/proc` of another namespace, see fixtest23-06.
- **Rerun:** the servers stop, and no other process ends. **Cost:** none.
