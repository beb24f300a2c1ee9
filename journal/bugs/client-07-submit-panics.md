# client-07: `submit` panics with `Duration::MAX`

Found by an independent test of the clients, by a model. A `submit_timeout` of `Duration::MAX`
overflowed an `Instant`.

**Cause.** Durations were added unchecked.

**Fix.** Configured durations are clamped to ten years, and `wait` is added with saturation.

**Test.** In `api_cluster/client_faults.rs`:
`f_faulty_servers_block_neither_submissions_nor_the_feed_in_any_order`. The case that showed the bug
holds.

**Cost.** None.
