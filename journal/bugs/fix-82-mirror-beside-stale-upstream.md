# fix-82: a mirror refused reads beside an upstream that was not `current`

- **Found by:** an independent test by a model, of the fix of [fix-63](fix-63-returning-server-serves-ordered-body.md). 0.4.0 does not have it.
- **How it showed:** with an erasure policy, a mirror with the whole log answered 503 from 60 s after one of its two upstreams had lost its quorum.
- **Cause:** reads waited until the mirror had the position of each connected upstream, but only `current` ones had theirs recorded.
- **Fix:** every reply's position is recorded. Only `current` ones count toward freshness.
- **Test:** `an_upstream_without_a_quorum_delays_no_read_beside_a_current_one`, since a [later change](../unconfirmed-reads.md) of the rule.
- **Cost:** none.
