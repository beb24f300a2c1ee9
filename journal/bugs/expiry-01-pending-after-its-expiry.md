# expiry-01: an event that expired on a snapshot-joined server stayed pending

- **Found by:** a model's reading of the code, as a lead.
- **How it showed:** the server answered 202 for as long as the client retried, although the event could take no position any more.
- **Cause:** its lookup needs entries before the snapshot, and that failure was treated like a disk error, which a later lookup can overcome.
- **Fix:** the event is resolved with 503 `history_pruned`, which a first submission after the expiry has always got. The clients then ask other servers.
- **Test:** `a_wiped_server_joins_from_a_snapshot_and_calls_no_saved_event_expired`.
- **Cost:** none.
