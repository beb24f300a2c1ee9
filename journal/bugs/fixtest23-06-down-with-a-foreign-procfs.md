# fixtest23-06: `cluster down` signalled unrelated processes in a PID namespace without its own `/proc`

- **Found by:** an independent test of the fixes to resumes and `cluster`, by a model.
- **How it showed:** under `unshare --pid --fork`, four unrelated processes ended, and no server.
- **Cause:** the stored PID was used whenever `/proc` belonged to another namespace.
- **Fix:** `down` finds the server in that `/proc`, and signals it only if both are in the same PID namespace.
- **Test:** `a_foreign_procfs_yields_a_pid_only_in_the_namespace_of_the_server`, on a mock `/proc`, because namespaces need privileges.
- **Cost:** with such a `/proc`, `down` needs permission to read the server's descriptors.
- **Limit:** the stored PID is still used if `/proc` lists neither `down` nor the server.
