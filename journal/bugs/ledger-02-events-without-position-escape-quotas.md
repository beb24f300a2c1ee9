# ledger/02: events without a position escaped the shared quotas

**Found by** an independent test of the ledger, by a model.

**Symptom.** Events that expired before their commit grew each payload store at `n` times the quota.

**Cause.** Only served entries were sampled.

**Fix.** The ordered batches are sampled too. An event without a position counts toward the young accounts' quota. It counts toward its own account
only if the log lacks it, at most once, and by a secret hash of its ID: otherwise a Byzantine server could close any account's quota by ordering its
events again. For that reason an aged account's duplicates stay bounded only by each server's own admissions.

**Tests.** `expired_events_count_toward_the_quotas_of_young_accounts_and_of_their_own`, `duplicates_and_expired_events_are_the_dropped_ones` and
`a_server_that_orders_events_again_cannot_close_the_quota_of_their_account`. In the case the disk grows by 195 kB/s instead of 1,983.

**Cost.** A young account's event that two servers order counts twice toward the shared quota. Not measured.

**Partly undone.** Duplicates of saved events count toward no quota again, because honest retries closed the quota (fix-api-01). That remainder is api/15.
