# fixtest6-02: a server refused accounts within their quota, for minutes after a reboot

**Found by** an independent test of the fixes, by a model.

**Symptom.** 3 of 12 accounts at 90% of their burst got 429. After a reboot with 115 s of downtime, 4 or 5 of 16 accounts that had stayed within their quota
got 429 for 24 or 25 of 25 posts.

**Cause.** An account's logged bytes were estimated from one sample in 16 KiB, so a burst was only 64 samples, and the estimate could exceed it. A reboot then kept
the whole debt of such an account.

**Fix.** Every saved event counts toward its account with its exact size, which needs no lookup. A reboot keeps only the part of a debt beyond the burst, because a
delayed commit can still put an honest account slightly above it.

**Tests.** `every_account_can_use_its_whole_burst` and `a_reboot_keeps_only_the_debt_beyond_the_burst`.

In a rerun of the first case, no account was refused after the reboot, and none at 90% or 98% before it. Each account at exactly 100% got one 429, probably because
the refill starts when the first event is logged, later than the client's clock.

**Cost.** One hash map update for each saved event that is not exempt, and a record of about 100 bytes for each recently active account. Neither was measured.
A reboot takes one burst off the debt of an account that has exceeded its quota, as it does for the others.

**Open.** Expired events, the young accounts' rates and the test for a heavy account need a lookup for each event, and remain sampled.
`a_sampled_expired_event_counts_with_its_own_size` is the expected failure. No fix was tried.
