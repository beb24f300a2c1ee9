# doc-05: copies of an erased body outside the segments

- **Found by:** a review of the manual by a model.
- **Symptom:** the manual listed copies that no order removes: in the write-ahead log of a follower or removed server, in `archived-*`, in versioned buckets, and in shards after a local erasure or a voided order.
- **Followers:** the manual was wrong. A follower starts a group commit at each check for a stall, which also deletes its old files. `an_erased_body_leaves_the_write_ahead_log_of_a_follower` passes without a change.
- **Still open:** a removed server no longer receives the log, so it never learns of a later order, and keeps the body in its segments. `archived-*` files can hold the only copy of voided receipts, so they are reported and not deleted. A bucket's versions belong to its owner. A shard must match its seal, which only an enacted order changes.
- **Test:** `an_erased_body_leaves_the_disk_of_a_removed_server`, which is expected to fail.
