# api/16: a restart forgets an account's excess beyond its burst

**Found by** the review of the fix of [history/02](history-02-restart-renews-quota.md), by a model.

**Symptom.** An account that has overshot its quota through many servers resumes at its rate on a restarted server, while the others still refuse it.

**Cause.** Quotas were in memory only.

**Fix.** The file of history/02 holds each account's whole debt.

**Tests.** `a_restart_keeps_the_excess_of_an_account`. It tests the quotas and their file; the case was not run on processes.

**Cost.** After a reboot, only a part of the downtime refills the quotas.
