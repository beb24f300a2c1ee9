# client-46: a saved event was reported as refused

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** after a change of keys, a proxy answered the request for the chain with 429. The outcome was `refused`, and the event was in the log.
- **Cause:** the fix of [client-12](client-12-refused-chain-ends-a-feed.md) returns that request's error, which the submission took for the answer to its upload.
- **Fix:** no error after a server has taken the upload is a refusal.
- **Test:** `a_saved_event_is_not_refused_because_the_request_for_the_chain_is` in `client_answers`, and its twin in TypeScript.
- **Cost:** none.
