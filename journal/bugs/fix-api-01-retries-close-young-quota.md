# fix-api-01: retries on other servers closed the young accounts' quota

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** with each event sent to four servers, a third were refused at half the quota.
- **Cause:** the fix of ledger/02 counted every ordered duplicate, against A24.
- **Fix:** a duplicate of a saved event counts toward no quota.
- **Test:** `duplicates_of_saved_events_leave_the_quota_of_young_accounts_open`.
- **The first case, rerun:** holds, and so does that of ledger/02.
- **Cost:** api/15 now applies to young accounts too.
