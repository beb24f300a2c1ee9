# client-84: a mirror refused reads beside a majority of stale upstreams

- **Found by:** an independent test by a model. It is a variant of [fix-82](fix-82-mirror-beside-stale-upstream.md), and 0.4.0 does not have it.
- **How it showed:** with an erasure policy, a mirror with the whole log answered 503 from 60 s after two of its three upstreams had become stale. Stopping those two ended the refusal.
- **Cause:** half of the connected upstreams had to confirm the log recently, and a stale one cannot.
- **Fix:** an upstream counts only while it is `current` or ahead of the mirror. Any other one has no order to supply.
- **Cost:** beside such upstreams, fewer liars can confirm an old log, as beside stopped ones.
- **Test:** `stale_upstreams_delay_no_read_once_the_mirror_has_their_logs`.
