# clients/15: an old certificate makes new events expire in Rust

Found by an independent test of the clients, by a model. A liar answered at once, and the honest
server after 2 s.

**Cause.** The client stopped waiting 1 s after the first `current` reply.

**Fix.** With fewer than `f + 1` such replies, the client waits for every server's reply or timeout.

**Test.** In `api_cluster/client_faults.rs`:
`position_comes_from_a_slow_honest_server_and_never_from_a_lagging_one_alone`. The case that showed
the bug holds.

**Cost.** With only `f + 1` servers listed and one frozen, signing takes the reply timeout (5 s, or
15 s with `https`) instead of 1 s.
