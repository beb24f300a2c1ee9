# clients/04: a short timeout keeps a frozen server preferred

Found by an independent test of the clients, by a model. With a `submit_timeout` of 5 s, every call
went to one frozen server.

**Cause.** The preference moved only after an attempt that ended before the deadline.

**Fix.** See clients/02. A submission that times out or is cancelled without a receipt also moves
the preference, and the next starts with `f + 1` servers.

**Test.** In `api_cluster/client_faults.rs`:
`f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order`. The case that showed the bug
holds.

**Cost.** While commits take longer than `attempt_timeout`, `f` more listed servers get each event
for each such delay. Not measured.
