# core-25: a fork among servers that had pruned could not be resolved

- **Found by:** an independent test of the core, by a model.
- **How it showed:** the servers whose `data/` was moved away stayed at position 0, so `resume plan` had no quorum.
- **Cause:** a server with a fork's proof installed no snapshot, and its peers had pruned position 1.
- **Fix:** a server with an empty log installs one. Any other keeps its entries, which the resume may need.
- **Test:** `halting::an_empty_server_downloads_the_kept_log_of_a_fork_from_a_peer_that_has_pruned` in `ledger`.
- **Follow-up:** [doc-14](doc-14-fork-discards-shards.md) returns the shards of the moved directories.
