# clients/18: a slow server stays preferred in Rust

Found by an independent test of the clients, by a model. A server that held each submission for 9 s
got all of them.

**Cause.** Only the server enforced the 5 s, and any receipt counted as a success.

**Fix.** See clients/02. The server whose receipt completes a submission becomes the preferred one.

**Test.** In `api_cluster/client_faults.rs`:
`f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order`. The case that showed the bug
holds: 5.1 s for the first event, and 0.1 s for each of the next three.

**Cost.** While commits take longer than `attempt_timeout`, `f` more listed servers get each event
for each such delay. Not measured.
