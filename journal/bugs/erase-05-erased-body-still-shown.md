# erase-05: a returning server, an open dashboard and the forum still showed an erased body

- **Found by:** an independent test by a model.
- **Symptom:** a server that had missed an order served the body after its start. An open dashboard showed a body after `rampart erase` until the next entry, and the example forum showed it for good.
- **Cause:** the API opened before the server could know that it was behind. The dashboard and the forum assumed that an entry never changes.
- **Fix:** in a federation with an erasure policy, a server whose log is not proven complete within the last 60 s delays reads of bodies during its first 10 s, and refuses them afterwards while it downloads the log. The dashboard reads its entries in every poll. The forum reads its log again in passes.
- **Rejected:** refusing until `current`. Then nobody could read a federation without a quorum, which a resume needs.
- **Still open:** a server that no peer can reach, or that has halted, serves its stored log after those 10 s. It cannot know of the order, and its replies are not labelled `current`. `a_server_without_peers_serves_no_body_of_an_order_that_it_has_missed` is expected to fail. [No fix is possible](../unconfirmed-reads.md) while such a server must answer reads.
- **Tests:** `a_returning_server_serves_no_body_before_it_has_the_orders_of_its_absence`, `an open dashboard stops showing an erased body without a new entry`, and the forum's `a body leaves after all servers have erased it, and returns after its order is cancelled`.
- **Cost:** with a policy, a server that is more than 60 s behind answers 503 `unavailable` to reads of entries, and a start without a quorum delays them for up to 10 s. A dashboard makes one more request a second while the log is idle.
