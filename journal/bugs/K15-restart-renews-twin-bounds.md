# K15: the bounds on twins exceed the sizing, and a restart renewed them

The renewal is fixed, and the total is open. Found [by calculation](../twins.md#what-remains).

**Cause.** Charges were only in memory, while the twins returned from the write-ahead log. On seven servers a sponsor stopped at 834 twins, and supplied the rest of 1,022 after a restart.
The [bounds](../../docs/policy.md#what-f-faulty-servers-can-cost-with-vertices) of one run add up to more than 4 GiB at 400 servers.

**Fix.** Each charge to a supplier or a sponsor, and each use of referrers, is a `TwinCharge` record. A start applies it only together with its twin, so a damaged log
cannot keep a charge for a twin that must be fetched again.

**Tests.** `equivocation::a_restart_does_not_renew_the_allowance_of_a_supplier` and `attestation::a_restart_does_not_renew_the_reserve_of_a_sponsor`.
The second now compares the twins' weight with the reserve, and not their count: a new walk finds one light twin that fits the rest, at 1,048,480 of 1,048,576 bytes.

**Cost.** One small record for each twin. `data/` stays at version 3, and earlier releases read a group commit with such a record as damaged. That concerns only a downgrade
while the write-ahead log holds twins.

**Open.** `attestation::the_bounds_on_twins_fit_4_gib_at_400_servers` is expected to fail: the reserves and allowances, with twice as much for certified twins, are 4,815 MiB (calculated).
No test reaches that total. A smaller `W` was not tried again, because it [nearly stopped 400 real servers](../twins.md#the-limit-on-real-servers).
