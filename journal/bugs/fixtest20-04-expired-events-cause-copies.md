# fixtest20-04: expired events left others unknown on a slow uplink

**Found by** an independent test of the clients, by a model. With two honest servers behind 20 to 28 kB/s, and 60 or 100 expired events before about 3,000 to 3,900 others,
749 to 2,002 of those were `Unknown` in 9 of 10 runs. At these rates it was a regression from [fixtest15-02](fixtest15-02-bulk-expiry-round-trips.md).

**Cause.** Copies [shared the uplink](client3-04-copies-starve-the-uplink.md). A request postponed them only if all its events had an outcome, and an expired event has none after one witness.
More than 64 expired events started the copies at once.

**Fix.** If further requests follow and less than half of a request has expired, its expired events count as progress and start no copies.
Without these two conditions, each of `f` liars could postpone the copies and save nothing.

**Rerun.** Every event is `Saved` or `Expired` after 21 to 24 s, in 12 of 12 runs at 12 to 28 kB/s with 1 to 200 expired events.
4,000 expired events still take 24 s with a round trip of 2 s, and 6 s with 0.6 s.

**Remainder.** If at least half of a request had expired, the copies still included the unexpired events. Further witnesses now get only the IDs, and an expired event counts as progress
once a certificate has reached its expiry position, which replaces both conditions ([the independent test](../client-failover-test.md)).

**Tests.** `client_policy::a_minority_of_expired_events_causes_no_copies`, and its twin for a majority.
