# fixtest1-02: after a reboot, a server refused a burst within the account's quota

**Found by** an independent test of the fixes, by a model.

**Symptom.** An account sent half of its rate while a server was down. After a reboot, that server admitted 21 of 40 posts that were 61% of the burst.

**Cause.** The fix of [history/02](history-02-restart-renews-quota.md) charged the whole downtime, but credited only the refill since the boot. A stored debt
within the burst had the same flaw.

**Fix.** `account-debts` holds the kernel's boot ID. After a reboot the downtime's entries do not count, and only an account beyond its burst keeps its debt.

**Test.** `an_account_within_its_quota_has_its_burst_after_a_reboot`.

**Cost.** A reboot renews the other accounts' bursts on that server, as every restart of release 0.2.0 does.
