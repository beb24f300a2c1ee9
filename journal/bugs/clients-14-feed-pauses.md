# clients/14: the Rust feed pauses at each frozen server

Found by an independent test of the clients, by a model. Two frozen servers delayed entries by 13.5
s in every rotation.

**Cause.** The feed had one request in flight, and left a healthy server.

**Fix.** A server that delivers is asked again at once, and others are asked concurrently.

**Test.** In `api_cluster/client_faults.rs`:
`f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order`. The case that showed the bug
holds.

**Cost.** Up to `f + 1` page requests are in flight instead of one, also on an idle feed, and their
pages can overlap. Not measured.
