# clients/03: a cancelled read never leaves a frozen server

Found by an independent test of the clients, by a model. A reader that cancelled `read_entries`
every 5 s got no entry and no error.

**Cause.** The request and its timeout ended with the cancelled call.

**Fix.** Requests are tasks that `Feed` owns, and the time of the next request is a field of `Feed`.

**Test.** In `api_cluster/client_faults.rs`:
`f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order`. The case that showed the bug
holds.

**Cost.** Up to `f + 1` page requests are in flight instead of one, also on an idle feed, and their
pages can overlap. Not measured.
