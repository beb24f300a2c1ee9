# K14: a slow honest server beside liars that acknowledge nothing delays every commit

Open. Known from [the limits of the argument](../../docs/protocol.md#limits-of-the-argument).

**Cause.** No batch gets a quorum of acknowledgements in time, so ordering waits for endorsements.

**Test.** `latency_limits::commits_take_under_25_rounds_with_a_slow_server_…` is expected to fail. On four simulated servers an event takes 120 round intervals, and under 25 if the fourth server acknowledges. Liars that also delay proposals have no test.

**Failed attempt.** An author that lists every batch for pins at its first proposal, and not at its expiry, lowers that run from 125 to 83 round intervals. That was not kept.
No local policy can reach 25: an endorsement is an edge of depth `3/4 gc_depth`, which is 30 rounds. A lower depth changes which commit orders a batch, and so a rule on which all servers must agree.

**The unannounced link rate.** `queues::an_unannounced_low_link_rate_causes_no_refusal_of_a_load_that_pins_can_order` passed in `9514d56`, where four servers always had rounds of 5 ms. Pins take a number of rounds,
and a light load now has rounds of 112 ms. 48 of 1,500 events are late. The test keeps its bound of 0 as an expected failure.

| Attempt | Late events | Round intervals of the first test (77) | Why it was not kept |
|---|---|---|---|
| List a batch for pins once it has lacked its quorum for `gc_depth / 4` rounds | 37 | 34 | Both tests still fail, and every overload would fetch and pin its batches |
| The same after `gc_depth / 2` rounds | 37 | 77 | The same |
| Short rounds while most honest authors' batches are late | 48 | Not run | One loaded author is too few to tell it from a liar |
| Rounds of at most 50 ms after any delay | 0 | 77 | One liar could then double every server's work for free |
