# ops-31: an order was enacted although its cancellation had passed

Fixed from protocol 9 on, and in part under protocol 8. An independent test by a model found it.

**How it showed.** A change of the erasure policy passed while an addition was pending. The switch raised the quorum and returned it to `voting`, and the members erased the body.

**Cause.** Only a queued or pending proposal suspended enactments, and the state does not record that an open one has passed before.

**Fix.** A proposal also suspends them if it can have passed: its voters, and the members that have rotated or left since, add up to an earlier quorum. `f + 1` no votes end that.
A new stage would be exact, but only from protocol 9 on. This rule needs no new state, so servers follow it under protocol 8 by sending no `enact` record.
From protocol 9 on the execution enforces it, and the proposal outlasts its proposer's next proposal and its departure (core-23).

**What remains under protocol 8.** A faulty member or a server of 0.4.0 can still enact. The suspension also ends if the proposer leaves or replaces the proposal.

**Tests.** `control::tests::orders::a_passed_change_of_the_policy_suspends_enactments_after_it_has_lost_its_quorum` and the test after it.

**Cost.** A change of the execution in protocol 9. This estimate also let a proposal that never passed delay enactments, so fix-45 has replaced it with recorded facts.
