# fix-62: a server that lost its peers during a download refused all reads

- **Found by:** an independent test by a model, of the fix of [erase-05](erase-05-erased-body-still-shown.md).
- **How it showed:** with an erasure policy, a restarted mirror whose upstreams stopped during its download answered 503 to every read of its stored log, without end.
- **Cause:** the API took `catch_up_target` for a running download, but a target stays until the log reaches it.
- **Fix:** the ledger records when catch-up last got entries or a chunk of a snapshot. A download counts for 60 s after that, and for 10 s without a connected peer or a target.
- **Rejected:** the number of peers alone. A saturated link can lose them for a moment, and a connected peer may lack the entries.
- **Test:** `a_mirror_whose_download_has_lost_its_upstream_serves_its_stored_log`.
- **Cost:** such a server serves the bodies of orders that it has yet to download, like any other that no peer can update.
