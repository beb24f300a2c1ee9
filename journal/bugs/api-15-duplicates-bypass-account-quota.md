# api/15: copies of an aged account's event count once toward its quota (open)

**Found by** the review of the quota fixes, by a model.

**Symptom.** An aged account that sends each event to all `n` servers at once has up to `n` times its quota ordered. The log holds each event once.

**Cause.** A duplicate does not count toward its account, because the meter cannot tell whether the account or a Byzantine server repeated it.

**Fix.** None. If duplicates counted, one Byzantine server could close any account's quota. An event does not sign its recipient, and a liar can
submit a copy to every honest server, so even copies from `n` honest authors prove nothing about the account. Each server still admits at most one quota.

**Tests.** `copies_of_an_event_that_all_servers_admit_count_toward_the_quota_of_its_account` is expected to fail. It tests the quotas alone; the case
was not run on processes.

**Cost.** None.
