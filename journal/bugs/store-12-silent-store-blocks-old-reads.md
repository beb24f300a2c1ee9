# store-12: a silent shard store blocks old reads

- **Found by:** an independent test of stored data, by a model.
- **How it showed:** while a member's S3 endpoint did not answer, each of its old reads gave 503 after 20 s, although three peers had their shards.
- **Cause:** a fetch read the member's own shard before it asked any peer, and that read outlasted the request.
- **Fix:** that read is a job of its own, for which the fetch waits a quarter of a request timeout. At most two run at once. After a failed request only one read at a time waits for that store.
- **Test:** `shards::a_silent_store_delays_no_old_read_that_peers_can_serve`.
- **Cost:** one more job for each decoded stripe. A store that takes over 250 ms causes the download of one more shard's fragments.
