# api/16: a restart forgets an account's excess beyond its burst (open)

**Found by** the review of the fix of [history/02](history-02-restart-renews-quota.md), by a model.

**Symptom.** An account that has overshot its quota through many servers resumes at its rate on a restarted server, while the others still refuse it.

**Cause.** Quotas are in memory only. A starting process assumes that each burst is used up, but knows no account's excess.

**Fix.** None. The excess cannot be computed from the log, whose entries have no time.

**Tests.** `a_restart_keeps_the_excess_of_an_account` is expected to fail. It tests the quotas alone; the case was not run on processes.

**Cost.** None.
