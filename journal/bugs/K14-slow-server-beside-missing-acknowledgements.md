# K14: a slow honest server beside liars that acknowledge nothing delays every commit

Open. Known from [the limits of the argument](../../docs/protocol.md#limits-of-the-argument).

**Cause.** No batch gets a quorum of acknowledgements in time, so ordering waits for endorsements.

**Test.** `latency_limits::commits_take_under_25_rounds_with_a_slow_server_…` is expected to fail. On four simulated servers an event takes 120 round intervals, and under 25 if the fourth server acknowledges. Liars that also delay proposals have no test.
