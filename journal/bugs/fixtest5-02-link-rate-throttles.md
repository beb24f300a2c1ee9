# fixtest5-02: with `f` servers down, one low link rate throttles all other servers

Found by an independent test of the fixes, by a model. It is a regression of the fix of [core3-04](core3-04-unequal-link-rates.md).

**Symptom.** Four processes had unlimited links. Server 1 had the minimum `federation_link_bytes_per_second` of 100,000, server 3 was killed, and server 0 got 200 KB/s for 15 s.
It refused 1,300 of 1,500 events as `overloaded`, and saved the others within 6.4 s. Two low servers and no fault gave the same. Before that fix, all were saved within 2.4 s. No event is lost.

**Cause.** `LinkRates::find_quorum_rate` lowers the author rate as soon as the quorum needs a server with a low rate. But receivers exempt pinned batches from that rate, so about ten times as much can commit.

**Fix.** While `f + 1` peers announce more than a sixteenth of the genesis rate, a lower receiver admits and announces that floor, up to its `upload_bytes_per_second`. The floor is of the order of what pins exempt.
Authors still propose only what a quorum admits, so core3-04 stays fixed. Liars alone raise no rate, and raised servers do not keep each other raised, because they do not exceed the floor.

**Failed attempt.** The finder proposes to apply the quorum's rate only after an own batch has expired. Applying it from the first re-proposal on ends the refusals at 200 KB/s.
But at 1.3 MB/s admitted events are then unsaved after 5 s, which fails two tests of core3-04.

**Rerun.** On four processes with one low server and one killed, one run each: 1,290 of 1,500 events were refused before, and now all are saved within 0.5 s.

**Cost.** A raised server takes more from faulty authors than its setting implies. A low setting still limits a quorum that needs it: to the floor, or to the setting itself while at most `f` connected peers exceed the floor.

**Tests.** `queues::one_low_link_rate_causes_no_refusal_of_a_load_that_pins_can_order` had 1,310 refusals, and has none.
`a_low_link_rate_is_raised_only_within_the_uplink_and_while_f_plus_1_peers_exceed_the_floor` covers the limits.

**What remains.** An independent test of the fix, by a model, measured that cost on four processes. With two low rates and a crash, or with three low rates, 11 to 13% of 100 events a second were refused.
`queues::two_low_link_rates_and_a_crash_cause_no_refusal_of_a_load_that_pins_can_order` is expected to fail: at 330 KB/s, 370 of its 400 events are refused. Its control has one low rate.
