# api/15: copies of an aged account's event count once toward its quota (open)

**Found by** the review of the quota fixes, by a model.

**Symptom.** An aged account that sends each event to all `n` servers at once has up to `n` times its quota ordered. The log holds each event once.

**Cause.** A duplicate does not count toward its account, because the meter cannot tell whether the account or a Byzantine server repeated it.

**Fix.** None. If duplicates counted, one Byzantine server could close any account's quota. An event does not sign its recipient, and a liar can
submit a copy to every honest server, so even copies from `n` honest authors prove nothing about the account. Each server still admits at most one quota.

Two runs show why. In one, the account sends an event to all servers. In the other, it sends it to a liar, which passes it to all. Every honest server gets the same
bytes in both, so any charge for the copies also falls on the honest account: at 400 servers, 12 typical events would use its burst.

| Considered | Why it fails |
|---|---|
| Count copies only toward the heavy accounts' threshold | The liar gets any account refused in every congestion |
| Charge each copy to the address that submits it | Built, and dropped with that rule of [K18](K18-many-accounts-take-capacity.md) |
| Skip an event that a peer's batch holds | Simultaneous copies are proposed before any peer's batch arrives, and a liar's batch may never be ordered |

An account can stay below the heavy threshold with 250 B/s, which is 100 kB/s of copies at 400 servers. So about 150 accounts fill their capacity (calculated).
A fix needs events that sign their recipients, which changes the event format and ends failover with the same bytes.

**Tests.** `copies_of_an_event_that_all_servers_admit_count_toward_the_quota_of_its_account` is expected to fail. It tests the quotas alone; the case
was not run on processes.

**Cost.** None.
