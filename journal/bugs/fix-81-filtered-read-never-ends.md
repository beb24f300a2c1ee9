# fix-81: a filtered read never ended under load

- **Found by:** an independent test by a model, of the fix of [fix-61](fix-61-filtered-read-is-truncated.md). 0.4.0 does not have it.
- **How it showed:** with `f + 1` listed servers, one of them frozen, an ascending `fetchEntries` followed a log that grew by 600 kB/s.
- **Cause:** the scan ended only at the log's moving end.
- **Fix:** both clients fix the end at the known position, once a reply has ended the query.
- **Test:** `a_scan_that_is_slower_than_the_log_grows_ends_at_a_current_position` in `client_answers`.
- **Second cause:** each scanned page first waited for the frozen server. That read took 49 s, and 3.5 s in 0.4.0, which trusts one server. Now only the first page waits, and the end is fixed at the first reply of a `current` server. See [client-speed.md](../client-speed.md).
- **Tests of both:** `a_scan_waits_for_a_frozen_witness_only_before_its_first_page` in `client_answers`, and `witnesses.test.ts`.
