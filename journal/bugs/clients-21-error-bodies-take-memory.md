# clients/21: error bodies take 32 MiB each in Rust

Found by an independent test of the clients, by a model. One server made 60 submissions hold 1.9 GB.

**Cause.** All replies shared the limit of the largest JSON page.

**Fix.** Errors, checkpoints, statuses, accounts and receipts have a limit of 128 KiB, binary pages
8 MiB, and a bulk reply buffers 128 KiB plus 4 KiB for each open event.

**Test.** In `api_cluster/client_faults.rs`: `oversized_replies_fail_without_being_read_to_the_end`.
The case that showed the bug holds, with 16 MB.

**Cost.** None.
