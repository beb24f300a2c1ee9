# ledger/04: a restart read and hashed every body in the replay window

**Found by** an independent test of the ledger, by a model. With 1.5 million posts of 16 KiB, a restart took 14 to 17 s until `current`.

**Cause.** An event's ID covers its body's hash, and the window is bounded in entries, not in bytes.

**Fix.** For each 1/256 of the window whose events average at least 512 B, the ledger stores their keys and expiry positions in `replay-keys-N`, with the log's root at the
span's end. A restart uses a file only if that root is the log's. Otherwise it reads the entries and writes the file, as the first start after an upgrade does.

**Rejected.** Storing every span adds two fsyncs for each 14,080 entries at peak load, for a restart that is already short.

**Tests.** `a_restart_reads_no_body_of_a_complete_span` and `keys_of_other_entries_are_ignored_and_replaced`. The case ran with 240,000 posts only, for lack of disk space:
two restarts took 1.5 and 1.7 s, against 16.1 and 3.6 s at `3138a72`, on a busy machine.

**Cost.** One atomic write on the ledger's thread for each 7 MB or more of large events, and at most 87 MB on disk with the default window. Not measured. A restart can
still read 512 B an entry, 1.8 GB in all, and up to two spans of large events.
