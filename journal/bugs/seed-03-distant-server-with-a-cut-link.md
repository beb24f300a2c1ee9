# seed-03: a distant server with a cut link returned late

- **Found by:** a model, which ran the test of K5 with more seeds.
- **How it showed:** one of four simulated servers had a round trip of 1 s, returned after an absence, and lost one link. In 6 of 40 seeds it did not participate 30 to 40 s later. The other servers committed.
- **Cause:** its two sources had three urgent batch requests each, and the cut peer proposed 5.3 batches in a round trip. Execution fell 20 commits behind, which started the next download, about every 9 s.
- **Fix:** if a round trip spans over three rounds, a source has one outstanding request for each, up to six, as far as the author rate covers them. One poll still sends it at most three, because it queues no more.
- **Tests:** `distance::a_distant_server_fetches_the_batches_of_a_cut_peer_faster_than_they_are_ordered` has the seeds 4 to 40 and the assertion of the former expected failure. `one_poll_sends_at_most_the_burst_limit_to_a_source` covers the limit for a poll.
- **Rerun:** all 40 seeds pass, as do 14 of seven servers. The case was only simulated.
- **Cost:** a distant server can have twice as many urgent requests outstanding.
