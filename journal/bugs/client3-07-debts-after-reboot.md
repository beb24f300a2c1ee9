# client3-07: after a reboot and a second restart, a server refused an account within its quota

**Found by** an independent test of the API, by a model.

**Symptom.** An account sent 80% of its rate while a server was down. After a reboot, a catch-up and a restart, that server refused it for 38 s.

**Cause.** The fix of [history/02](history-02-restart-renews-quota.md) counted all entries after the position in `account-debts` in full, with the refill since
the boot. A download had put a whole absence there, and only a block with new entries rewrote the file.

**Fix.** Those entries now count like a download: up to one burst, with room for one event. Any block rewrites a file whose position is old.

**Test.** `entries_of_an_unknown_time_do_not_close_the_quota_of_an_account`.

**Cost.** An excess from the last 5 s before a crash counts as one burst.
