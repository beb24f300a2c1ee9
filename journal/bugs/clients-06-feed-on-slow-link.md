# clients/06: the Rust feed never advances on a slow link (partly open)

**Closed** by the [failover policy](../client-failover.md), which replaced the mechanisms and tests described below.

Found by an independent test of the clients, by a model. At 2 Mbit/s, `tail` downloaded the start of
the same page for ever.

**Cause.** Every request asked for 10,000 entries within 7 s.

**Fix.** A page starts at 64 entries, doubles after a fast full page, and shrinks to an eighth after
a timeout. At one entry the timeout grows to 65 s, which an entry of 16 KiB meets at about 2 kbit/s
for each concurrent request.

**Failed attempt.** A timeout on silence alone let a liar [hold the feed's requests](fixtest15-01-trickle-holds-feed-slots.md).

**Open.** Slower links. `feed::tests::the_timeout_of_one_entry_grows_to_fit_any_link`
is expected to fail. A timeout without a limit would let a frozen connection cost as long as the outage before it.

**Test.** In `api_cluster/client_faults.rs`:
`feed_passes_a_trickling_server_and_shrinks_pages_that_time_out`, `a_slow_entry_arrives_in_a_feed_once_the_timeout_has_grown` and
`a_stalled_body_times_out_at_every_page_size_of_a_feed`. The case that showed the bug
holds.

**Cost.** Catch-up takes eight requests to reach the largest page. Up to `f + 1` page requests are
in flight instead of one, also on an idle feed, and their pages can overlap. Not measured.
