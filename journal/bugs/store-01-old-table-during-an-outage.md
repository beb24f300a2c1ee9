# store-01: old reads fail on a member whose shard store is unavailable

**Open.** Reproduced on real processes.

1. Start a pruning member while its `shard_store_url` is unavailable.
2. Enact an order for a body in a pruned segment, which the other members seal again.
3. Read a position of that segment from the first member.

It keeps the stripe table of the old generation, and answers 503 after 20 s although its peers are healthy. Reads succeed once the store returns. No wrong entry was served.
