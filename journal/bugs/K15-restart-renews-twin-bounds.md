# K15: the bounds on twins exceed the sizing, and a restart renews them

Open. Found [by calculation](../twins.md#what-remains).

**Cause.** Charges are only in memory, while the twins return from the write-ahead log. The [bounds](../../docs/policy.md#what-f-faulty-servers-can-cost-with-vertices) of one run add up to more than 4 GiB at 400 servers.

**Test.** `attestation::a_restart_does_not_renew_the_reserve_of_a_sponsor` is expected to fail. It shows the renewal on seven servers: a sponsor stops at 834 twins, and supplies the rest of 1,022 after a restart. No test reaches or computes the total at 400 servers.
