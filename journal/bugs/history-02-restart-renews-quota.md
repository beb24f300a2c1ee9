# history/02: a restart renewed every account's burst (partly open)

**Found by** an independent check of clients' histories, by a model.

**Symptom.** A rolling restart of four servers gave an exhausted account 4 MiB more. A pause of 6 s had the same effect.

**Cause.** The buckets started full, and blocks counted only while the server was `current`.

**Partial fix.** Blocks of a catch-up count from the last time at which the server was `current`. What the log shows of an account also shortens the
burst of local admissions, and its excess is no longer capped at 256 MiB. A process assumes at its start that the young accounts' burst is used up.

**Failed and undone.** Assuming the same of every account made the case hold, but refused unused accounts for 262 s after each restart (fix-api-02), which is worse.

**Fix.** `data/account-debts` holds the debts from 64 KiB on, with a position and the time since boot. A start loads them and counts the later entries of its
own log, [up to one burst](client3-07-debts-after-reboot.md). That costs one thread, and an unsynced write every 5 s.

Entries that were saved while the server was down count from the time in that file: in full if the boot ID proves the length of the downtime, and otherwise up to one burst.

**Open.** Those entries have no time, so a late burst looks like an early one, which a downtime of 262 s refills. To bound its memory, a download also forgets each second the accounts that are without a debt so far.
No fix is possible without a time in each entry, because both orders of events give the server the same log.

**Reboots.** A reboot [renewed the burst](fixtest1-02-downtime-after-reboot.md) of each account that was not beyond it. The age of the file now gives the time before the boot, which refills its share of at most one burst.
A wall clock that shows less than the uptime is ignored. One that has stopped during the downtime can keep a debt for up to 262 s too long.

**Rejected.** Reading the log's tail: entries have no time, and 262 s are 1.8 GB at the peak.

**Tests.** `entries_of_a_catch_up_count_with_the_refill_of_the_absence`; `a_crash_renews_no_burst`.
`a_burst_during_the_downtime_of_a_server_is_not_renewed`; `an_excess_during_a_long_downtime_is_kept`;
`an_excess_during_the_downtime_of_a_server_closes_the_quota_there`. `a_reboot_renews_only_what_its_duration_refills`. Expected to fail: `a_burst_at_the_end_of_a_downtime_is_not_renewed`.
