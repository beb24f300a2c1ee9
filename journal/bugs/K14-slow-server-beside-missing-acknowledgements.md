# K14: a slow honest server beside liars that acknowledge nothing delays every commit

Open. Known from [the limits of the argument](../../docs/protocol.md#limits-of-the-argument).

**Cause.** No batch gets a quorum of acknowledgements in time, so ordering waits for endorsements.

**Test.** `latency_limits::commits_take_under_25_rounds_with_a_slow_server_…` is expected to fail. On four simulated servers an event takes 120 round intervals, and under 25 if the fourth server acknowledges. Liars that also delay proposals have no test.

**Failed attempt.** An author that lists every batch for pins at its first proposal, and not at its expiry, lowers that run from 125 to 83 round intervals. That was not kept.
No local policy can reach 25: an endorsement is an edge of depth `3/4 gc_depth`, which is 30 rounds. A lower depth changes which commit orders a batch, and so a rule on which all servers must agree.
