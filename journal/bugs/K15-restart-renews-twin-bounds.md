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

**Open.** `attestation::the_bounds_on_twins_fit_4_gib_at_400_servers` is expected to fail. Its first total, 4,815 MiB, counted only faulty peers. But liars can give each honest
server its own versions, which that server then supplies or sponsors. Each twin is charged to one of the two limits, so they add up.

| Calculated | 400 servers | 1,000 servers |
|---|---|---|
| Reserves of `n - 1` sponsors | 3.2 GiB | 36 GiB |
| Allowances of `n - 1` suppliers, beside `f` excluded authors | 2.9 GiB | 15 GiB |
| First versions, and up to three versions of a slot with `k` referrers | About 0.8 GiB | About 2 GiB |
| Three times their sum, for certified twins | About 20 GiB | About 160 GiB |

This is a sum of limits, and no test or behaviour reaches it. No small change brings it to 4 GiB: the reserves and their certified twins alone take 9.7 GiB, and a smaller `W`
[nearly stopped 400 real servers](../twins.md#the-limit-on-real-servers). A limit for all peers together would let faulty ones use up what an honest vertex needs. Twins would have to stay on disk.
