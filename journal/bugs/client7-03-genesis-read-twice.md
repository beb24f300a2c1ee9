# client7-03: a genesis from a pipe was called invalid after a timeout

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** `sign`, `submit` and `tail` with `--genesis -` exited with 1 if the server was paused for 8 s, or had a round trip of 6 s.
- **Cause:** each [extension of the timeouts](client-04-slow-handshake.md) read the genesis again.
- **Fix:** a command reads it once.
- **Test:** `client_faults::a_command_that_extends_its_timeouts_reads_the_genesis_once`.
- **Cost:** none.
- **Rerun:** all 27 commands exit with 0.
