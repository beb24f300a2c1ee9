# clients/05: one liar blocks every bulk submission

Found by an independent test of the clients, by a model. A server that sent one `expired` frame for
each event, and no status, used up the whole timeout.

**Cause.** Each such frame waited 5 s for the status, and no other attempt ran.

**Fix.** An attempt fetches the status once, concurrently with the other attempts.

**Test.** In `api_cluster/client_faults.rs`:
`f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order`. The case that showed the bug
holds.

**Cost.** While commits take longer than `attempt_timeout`, `f` more listed servers get each event
for each such delay. Not measured.
