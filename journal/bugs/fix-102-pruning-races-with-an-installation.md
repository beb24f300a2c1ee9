# fix-102: pruning during the installation of a snapshot halted a server

- **Found by:** an independent test by a model.
- **How it showed:** a returning server with segments to prune halted with `storage_error`, because `log-base.tmp` had vanished.
- **Cause:** both write `log-base` through that temporary file, and only pruning held the lock of the log's maintenance.
- **Fix:** the installation writes it under that lock too.
- **Test:** `an_installation_waits_until_pruning_has_written_its_base`, which starts the installation on a second thread just before pruning renames that file.
- **Cost:** none.
