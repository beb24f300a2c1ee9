# client7-02: a large minority of expired events stays unproven on a long round trip (open)

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** with 1,800 expired events among 4,000 and a round trip of 2.5 s, `submit_bulk` reported those as `Refused`. All others were saved.
- **Cause:** the second witness starts only with the last request of a series. It is a regression from [fixtest20-04](fixtest20-04-expired-events-cause-copies.md), whose fix stays because that bug left unexpired events unknown.
- **Open:** no fix was tried.
- **Expected failure:** `attempt::tests::a_large_expired_minority_gets_concurrent_witnesses` shows the mechanism.
