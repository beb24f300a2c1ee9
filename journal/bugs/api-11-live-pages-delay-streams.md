# api/11: readers of live pages made streams late

**Found by** an independent test of the API, by a model.

**Symptom.** Beside 6,000 readers a subscriber was 11 s late.

**Cause.** Both classes shared one pool, in which the chunk of all subscribers had the weight of one reader.

**Fix.** Streams have their own pool.

**Tests.** `a_stream_does_not_wait_for_live_pages`. In the case the subscriber is 0.0 s late.

**Cost.** One more idle thread.
