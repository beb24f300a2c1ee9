# client-81: a pending retry made a lookup report a saved event as absent

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** a saved event was retried on two mirrors that had joined from a snapshot after its position. `fetchEvent` then returned `undefined`, also with an archive listed.
- **Cause:** such a server admits the retry, and its lookup answers 202 instead of 404. Only the 404 had `first_indexed_position`, and both clients took its absence for position 1.
- **Fix:** the 202 of a lookup has that field too. If it is missing, as from release 0.4.0, the clients take it from the server's status.
- **Rejected:** counting no 202 as an absence. A program that polls a pending event would then get errors.
- **Test:** `a_pending_event_is_absent_only_on_a_server_that_has_searched_the_whole_log` and its twin in TypeScript. A test in `api_cluster/retries.rs` checks the field.
- **Cost:** one more request for a pending event on a server of 0.4.0. If its backfill reaches the event and position 1 between the two requests, that one lookup still counts it.
