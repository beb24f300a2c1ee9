# daemon6-06: at a thread limit, a pause of 11 s aborted the server

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** 8 of 8 servers, after SIGCONT.
- **Cause:** the runtime's only blocking thread exits after 10 idle seconds, and `spawn_blocking` panics if it can start none.
- **Fix:** blocking threads stay.
- **Test:** `a_server_needs_no_new_thread_after_a_long_pause`.
- **Rerun:** no server exits.
- **Cost:** a few idle threads.
