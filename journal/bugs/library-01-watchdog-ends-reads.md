# library-01: the watchdog ended the reads of a server with a full disk

- **Found by:** reading, by a model.
- **How it showed:** systemd restarted a halted server after 60 s. Every start then failed, so it served nothing until an operator added space.
- **Fix:** after a storage error the server resets the watchdog until `data/` has 256 MiB free and takes a durable test write.
- **Not used:** never restarting, which needs an operator after each transient error. `/livez` still answers 503 at once, because monitors rely on that.
- **Test:** `a_storage_error_fails_the_liveness_check_and_the_watchdog_expires_once_the_disk_is_writable`. It was not run under systemd itself.
