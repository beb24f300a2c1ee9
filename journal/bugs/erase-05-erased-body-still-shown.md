# erase-05: a returning server, an open dashboard and the forum still showed an erased body

- **Found by:** an independent test by a model.
- **Symptom:** a server that had missed an order served the body after its start. An open dashboard showed a body after `rampart erase` until the next entry, and the example forum showed it for good.
- **Cause:** the API opened before the server could know that it was behind. The dashboard and the forum assumed that an entry never changes.
- **Fix:** in a federation with an erasure policy, a server whose log is not proven complete within the last 60 s delays reads of bodies during its first 10 s, and refuses them afterwards while it downloads the log. The dashboard reads its entries in every poll. The forum reads its log again in passes.
- **The rest of it:** a server that no peer could reach, or that had halted, served its stored log after those 10 s. It now [refuses](../unconfirmed-reads.md) until it can confirm its log. Refusing until `current` stays rejected, because nobody could then read a federation without a quorum.
- **What no fix removes:** a server that is cut off before the first policy is set cannot tell its federation from one that never has a policy.
- **Tests:** `a_returning_server_serves_no_body_before_it_has_the_orders_of_its_absence`, `a_server_that_has_missed_an_order_and_its_mirror_serve_no_body_until_a_peer_returns`, `an open dashboard stops showing an erased body without a new entry`, and the forum's `a body leaves after all servers have erased it, and returns after its order is cancelled`.
- **Cost:** with a policy, a server that cannot confirm its log answers 503 `unavailable` to reads of entries. A dashboard makes one more request a second while the log is idle.
