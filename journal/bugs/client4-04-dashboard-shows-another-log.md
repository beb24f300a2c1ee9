# client4-04: the dashboard showed another log's entries as fresh

Found by an independent test of the dashboard, by a model: a cluster was created again on the same port and reached the same position, and the table kept the old entries.

**Cause.** The cached page was keyed by the position alone. The row with the keyboard focus was also kept whatever the log.

**Fix.** The key includes `federation_id` and `log_root`. The focused row is replaced if the federation has changed, or if the new page has another entry or none at its position. [client4-05](client4-05-focused-row-survives-resume.md) covers a focused row that is older than the page.

**Test.** In `dashboard.test.ts`: "dashboard replaces the entries of another log, also in the focused row".

**Rerun.** The table shows the new cluster's entry. **Cost.** None.
