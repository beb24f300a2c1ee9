# client7-02: a large minority of expired events stays unproven on a long round trip

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** with 1,800 expired events among 4,000 and a round trip of 2.5 s, `submit_bulk` reported those as `Refused`. All others were saved.
- **Cause:** the second witness starts only with the last request of a series. It is a regression from [fixtest20-04](fixtest20-04-expired-events-cause-copies.md), whose fix stays because that bug left unexpired events unknown.
- **Fix:** requests for statements run beside the uploads, and carry only IDs ([the independent test](../client-failover-test.md)).
- **Test:** `client_policy::a_minority_of_expired_events_causes_no_copies` requires the second witness before the end of the uploads.
