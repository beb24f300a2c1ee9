# client-48: a descending read gave up on a lagging server

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** 7 of 10 calls failed with "the page does not advance" beside a mirror that was 200 ms behind.
- **Cause:** `from` is the highest polled position, and the empty page of a server before it counted as invalid, so the retries for lag were skipped.
- **Fix:** such a page is a valid reply that covers nothing, if `from` is certified.
- **Test:** `a_descending_read_waits_for_a_server_that_has_yet_to_reach_the_polled_position` in `client_answers`, and its twin in TypeScript.
- **Cost:** none.
