# doc-05: copies of an erased body outside the segments

- **Found by:** a review of the manual by a model.
- **Symptom:** the manual listed copies that no order removed.

| Copy | Cause | Fix | Test |
|---|---|---|---|
| A follower's write-ahead log | The manual was wrong: a follower starts a group commit at each check for a stall | None needed | `an_erased_body_leaves_the_write_ahead_log_of_a_follower` |
| A removed server's segments | It stopped downloading the log, although it keeps its links for 30 days | With a policy it continues. | `an_erased_body_leaves_the_disk_of_a_removed_server` |
| Its write-ahead log | Only the next DAG replaced the records of the last one | With a policy, a server that has left replaces them as a member does, and that write truncates the old files | The same |
| `archived-*` | They can hold the only copy of voided receipts, so they were only reported | The body is overwritten in place | `only_erased_bodies_in_archived_files_change_also_across_the_end_of_a_step` |

The archived files have four formats and are often damaged. Searching for the stub's header was rejected, because the entry may be pruned or voided. The search decodes an event at every offset and compares its ID, so it misses a damaged copy.

**Cost.** The members upload the log to a removed server until it stops. A server with archived files reads them once after each start and each enactment. In a file of format 2 to 4, the frame with the body no longer matches its checksum.

**What no fix removes.**

- A stopped server runs no code, and neither does a backup. A bucket's old versions are its owner's backup, which the server's credentials need not be able to delete.
- A shard must match its seal, or it is useless for the other entries of its stripe. Only a quorum can seal a new generation, and only for an enacted order. So a local erasure cannot change it, and a voided order must be signed again by the policy's keys.

`no_shard_reproduces_a_sealed_body_that_all_servers_have_erased_locally` is expected to fail.
