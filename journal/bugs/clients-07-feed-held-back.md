# clients/07: one server holds the Rust feed back by 30 s

Found by an independent test of the clients, by a model. A server that sent one true entry every 5 s
kept the feed.

**Cause.** Any entry counted as progress for 30 s.

**Fix.** Further servers are asked every second, whatever the first delivers, and every verified
page counts.

**Test.** In `api_cluster/client_faults.rs`:
`feed_passes_a_trickling_server_and_shrinks_pages_that_time_out`. The case that showed the bug
holds.

**Cost.** Up to `f + 1` page requests are in flight instead of one, also on an idle feed, and their
pages can overlap. Not measured.
