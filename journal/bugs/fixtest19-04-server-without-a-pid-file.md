# fixtest19-04: a killed `cluster up` left a server that `down` missed

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** the next `up` failed on a port in use.
- **Cause:** the PID file got its name only after the server had started.
- **Fix:** the locked file gets its name first. If it is empty, the server is the process that has it as standard input.
- **Test:** `a_server_is_found_although_its_starter_has_not_written_the_pid`.
- **Cost:** none.
- **Rerun:** the script of the find holds.
