# X9: a test failed on a port in use

- **Found by:** one CI run.
- **How it showed:** a server could not bind a port that `find_free_ports` had returned.
- **Cause:** probably the probe: it listened, and a child process that another thread had forked held a copy until its `exec`. The failed run itself was not traced.
- **Fix:** the probe binds with `SO_REUSEADDR` and does not listen, so a copy blocks nobody.
- **Test:** `ports::tests::a_probe_detects_a_listener_and_its_open_copy_blocks_none`.
- **Cost:** none.
