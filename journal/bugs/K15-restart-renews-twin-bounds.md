# K15: the bounds on twins exceed the sizing, and a restart renewed them

The renewal is fixed. The total is about halved, and open. Found [by calculation](../twins.md#what-remains).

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

| Calculated, GiB | 400 servers: before; now | 1,000 servers: before; now |
|---|---|---|
| Reserves of honest sponsors | 6.5; 2.2 | 72; 24 |
| Reserves of faulty sponsors, times three for certified twins | 3.2; 3.2 | 36; 36 |
| Allowances of all suppliers, times three | 8.8; 3 | 45; 3 |
| First versions, and three versions of a slot with `k` referrers, times three | About 2.4 | About 6 |
| Sum | About 21; 11 | About 160; 69 |

This is a sum of limits, and no test or behaviour reaches it. Two steps lowered it:

- **The allowances total at most 1 GiB.** Each peer keeps its own `208 MiB / f`, and what they supply beyond that for excluded authors shares 384 MiB. Faulty peers can use that up at 1,000 servers, but
  the argument for progress uses no allowance: an exhausted one starts a walk. Nothing changes below the limit. Above it the fetch is slower, which has not run at those sizes.
  `all_peers_supply_at_most_1_gib_and_each_keeps_its_own_share` tests the limit. A first version gave each peer a fixed `1 GiB / n`, and failed the test in which one honest peer supplies two of the widest twins of every faulty author.
- **Honest sponsors count once.** This corrects the calculation, and saves no byte. The factor of three assumes that holders have different twins, but an honest sponsor names the same ones to all.
  Votes from a higher floor do not count, so the twins that it has exposed above a server's floor, less those with `k` honest referrers, weigh at most `W`.

| Option for the rest | Result |
|---|---|
| A smaller `W` | It [nearly stopped 400 real servers](../twins.md#the-limit-on-real-servers). A receiver's reserve must also cover what a sender of 0.4.0 exposes |
| One limit for all reserves | Faulty sponsors could use up what an honest vertex needs, which stops the log |
| No reserve for excluded sponsors | One equivocator can sign all twins, and `f - 1` others sponsor them |
| 8 B for a twin parent instead of 16, and no bitmap for each group of them | On paper, at most a third less. A group's two bitmaps and a twin's votes remain |
| Compact bitmaps, votes and parents, with a new weight | On paper about 1 KB for a twin at 400 servers, which would fit. At 1,000 the honest reserves alone hold 3.5 million twins of about 2 KB, which would not |
| Sponsored twins on disk | The only option that fits 1,000 servers. The committer reads their edges, so the pure state machine would need reads that can wait. Not built |
