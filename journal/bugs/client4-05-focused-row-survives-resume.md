# client4-05: a focused row of the dashboard survived a resume

Found by an independent test of the dashboard, by a model: after a resume, the row with the keyboard focus still showed an entry that the log no longer had.

**Cause.** The fix of [client4-04](client4-04-dashboard-shows-another-log.md) did not compare a focused row that was older than the page. A resume keeps the federation ID.

**Fix.** The dashboard fetches the entry at that row's position, and keeps the row only if all its cells are equal.

**Test.** In `dashboard.test.ts`: "dashboard keeps a focused row that is older than the page only while the log has its entry".

**Cost.** One more request for each refresh while such a row has the focus.
