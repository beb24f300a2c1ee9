# fixtest5-02: with `f` servers down, one low link rate throttles all other servers

Open. Found by an independent test of the fixes, by a model. It is a regression of the fix of [core3-04](core3-04-unequal-link-rates.md).

**Symptom.** Four processes had unlimited links. Server 1 had the minimum `federation_link_bytes_per_second` of 100,000, server 3 was killed, and server 0 got 200 KB/s for 15 s.
It refused 1,300 of 1,500 events as `overloaded`, and saved the others within 6.4 s. Two low servers and no fault gave the same. Before that fix, all were saved within 2.4 s. No event is lost.

**Cause.** `LinkRates::find_quorum_rate` lowers the author rate as soon as the quorum needs a server with a low rate. But receivers exempt pinned batches from that rate, so about ten times as much can commit.

**Why it is open.** The fix of core3-04 stays, because that bug left admitted events unsaved for good.

**Failed attempt.** The finder proposes to apply the quorum's rate only after an own batch has expired. Applying it from the first re-proposal on ends the refusals at 200 KB/s.
But at 1.3 MB/s admitted events are then unsaved after 5 s, which fails two tests of core3-04.

**Workaround.** Operators agree on one value.

**Test.** `queues::one_low_link_rate_causes_no_refusal_of_a_load_that_pins_can_order` is expected to fail, with 1,310 refusals. Its control drops the message `LinkRate`, and has none.
