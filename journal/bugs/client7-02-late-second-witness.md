# client7-02: a large minority of expired events stays unproven on a long round trip (open)

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** with 1,800 expired events among 4,000 and a round trip of 2.5 s, `submit_bulk` reported those as `Refused`. All others were saved.
- **Cause:** the second witness starts only with the last request of a series. It is a regression from [fixtest20-04](fixtest20-04-expired-events-cause-copies.md), whose fix stays because that bug left unexpired events unknown.
- **Open:** a revert is the greater harm. Here every unexpired event is saved and no outcome is false, whereas that bug left up to 2,002 unexpired events `Unknown` because of 100 expired ones. A lower threshold than one half would only move cases from this bug to that one. A fix needs attempts that carry only expired events, and was not tried.
- **Expected failure:** `attempt::tests::a_large_expired_minority_gets_concurrent_witnesses` shows the mechanism.
