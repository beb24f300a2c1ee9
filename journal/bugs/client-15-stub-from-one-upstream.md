# client-15: a mirror served a pruned stub that only one upstream server had sent

- **Found by:** an independent test by a model.
- **Symptom:** two upstream servers had each erased another body of one stripe. The mirror served one of the two as a stub.
- **Cause:** it counted the senders of any incomplete stripe, and kept the longest reply. The backfill of members and mirrors counted in the same way.
- **Fix:** both combine the bodies of all replies, so each remaining stub has come from every counted sender.
- **Tests:** `a_mirror_serves_a_pruned_stub_only_while_both_upstreams_lack_that_body` and `the_backfill_combines_the_bodies_of_peers_that_have_each_erased_another`.
- **Cost:** one more verification of a stripe for each incomplete reply.
