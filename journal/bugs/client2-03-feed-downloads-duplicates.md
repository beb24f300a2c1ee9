# client2-03: the Rust feed downloaded each page from `f + 1` servers

Found by an independent test of the clients, by a model. With 7 honest servers behind 10 Mbit/s, `tail` got 27,584 entries in 20 s, and release 0.2.0 got 100,000. It was a regression from the fix of clients/07.

**Cause.** Every second, further servers were asked for whole pages, whatever the first delivered.

**Fix.** At the end of the log they are asked for one entry. In a backlog they race for small pages, and the winner continues alone while it keeps half of the race's rate, for at most 30 s. A full page cancels the other requests.

**Rejected, by reasoning.** With probes alone, a near liar wins each probe and then withholds the page. A fixed time for each page lets a liar send small pages just in time.

**Test.** `client_faults::feed_downloads_a_backlog_from_one_of_several_honest_servers`. It downloads 1.18 times the events' bytes.

**Rerun.** Twice 89,184 entries at 277 B each, against 110,000 at 220 B with release 0.2.0 beside it.

**Cost.** A liar that wins a race can hold a backlog at half of the raced rate, and can stall it once for up to 6 s on a slow link.
