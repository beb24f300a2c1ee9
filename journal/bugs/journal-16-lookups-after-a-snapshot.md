# journal-16: lookups fail after a snapshot, also for stored entries (partly fixed)

- **Found by:** the design of [joining](../sealing.md).
- **How it shows:** a long-absent server installs a snapshot, and answers 503 `history_pruned` for events that are still on its disk.
- **Fixed:** reads by position need only the stripe tables, which [no longer wait for idle CPU time](check-07-old-reads-after-a-resume.md).
- **Still open:** lookups by ID and filters wait until the backfill has reached those segments. The indexes cover one range of positions, which is what lets a reply say from where it is complete.
  With two ranges, a hit could be served, but a miss or a page across the gap still could not. That was not attempted. Clients ask another server.
- **Test:** `snapshots::a_server_finds_its_stored_events_right_after_it_has_installed_a_snapshot` in `ledger` is expected to fail.
