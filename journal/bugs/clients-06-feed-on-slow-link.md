# clients/06: the Rust feed never advances on a slow link (partly open)

Found by an independent test of the clients, by a model. At 2 Mbit/s, `tail` downloaded the start of
the same page for ever.

**Cause.** Every request asked for 10,000 entries within 7 s.

**Fix.** A page starts at 64 entries, doubles after a fast full page, and shrinks to an eighth after
a timeout. A request for one entry times out only on silence, and that timeout grows to 65 s.
The public `get_page` keeps its total timeout.

**Open.** TLS yields no byte before a whole record of up to 16 KiB has arrived, which takes 65 s at 2 kbit/s. By reading, the pings of HTTP/2
end such a connection after 10 s, or below about 13 kbit/s. `feed::tests::the_timeout_of_one_entry_grows_to_fit_any_link`
is expected to fail. A timeout without a limit would let a frozen connection cost as long as the outage before it.

**Test.** In `api_cluster/client_faults.rs`:
`feed_passes_a_trickling_server_and_shrinks_pages_that_time_out` and
`a_single_entry_of_a_feed_does_not_time_out_while_bytes_arrive`. The case that showed the bug
holds.

**Cost.** Catch-up takes eight requests to reach the largest page. Up to `f + 1` page requests are
in flight instead of one, also on an idle feed, and their pages can overlap. Not measured. A liar that trickles one entry keeps one of these requests open.
