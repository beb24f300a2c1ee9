# clients/02: frozen servers block a submission

Found by an independent test of the clients, by a model. With two frozen servers listed first,
`submit` never reached the healthy third.

**Cause.** Attempts ran in sequence, and a silent server cost 10 s.

**Fix.** After `attempt_timeout`, or a third of `submit_timeout` if that is shorter, `f` more
servers get the events while earlier requests stay open. A large request gets twice as long, so
that its copies do not compete with it for the uplink.

**Test.** In `api_cluster/client_faults.rs`:
`f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order`. The case that showed the bug
holds.

**Cost.** While commits take longer than `attempt_timeout`, `f` more listed servers get each event
for each such delay. Not measured.
