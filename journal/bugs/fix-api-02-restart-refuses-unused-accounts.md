# fix-api-02: a restarted server refused accounts that had submitted nothing

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** after a restart, two of three posts of 12 kB got 429.
- **Cause:** the fix of history/02 assumed that every account had used its burst.
- **Fix:** that part is undone, and history/02 is open again.
- **Test:** `an_unused_account_has_its_burst_after_a_restart`.
- **The first case, rerun:** holds.
- **Cost:** a restart renews each account's burst on that server.
