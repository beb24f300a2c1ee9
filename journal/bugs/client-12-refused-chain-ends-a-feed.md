# client-12: one failed request for the chain ended a feed

- **Found by:** an independent test by a model.
- **How it showed:** after a key rotation and one 429, `followFeed` threw `committee_digest`, and `tail` exited.
- **Cause:** the download's error was discarded, and the remaining one looked like a wrong genesis.
- **Fix:** a transient error of the download is the reply's error, so the usual retries apply.
- **Test:** `a_refused_request_for_the_chain_is_not_reported_as_a_wrong_genesis`, and "a feed repeats a refused request for the chain".
- **Cost:** none.
