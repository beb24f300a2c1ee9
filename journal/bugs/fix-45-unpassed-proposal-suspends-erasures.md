# fix-45: a proposal that never passed suspended all erasures (fixed)

- **Found by:** an independent test by a model of the fix for ops-31, on four real servers.
- **Effect:** with one yes vote, one no vote and one rotation, no order was enacted for 30 days, and `erasure list` called the proposal passed.
- **Cause:** the state did not record that a proposal had passed, so the rule counted every voter, rotation and removal as a possible yes vote.
- **Fix:** from protocol 9 on, a passed proposal that loses its quorum has the new stage `Reopened`, and only that stage suspends. The API still calls it `voting`.
  Under protocol 8 the state and the execution are unchanged. Passing moves a proposal's queue position away from its event, so a server that knows the event's position knows whether it has passed.
  It notes that position when it applies the event, stores it in `data/proposal-origins`, and otherwise reads the entry at its start.
- **Not chosen:** appending the positions to the copies of the control state, which 0.4.0 would then discard; and reading only the log, which may be pruned.
- **What remains under protocol 8:** a server that starts at a later snapshot, or was upgraded after pruning the event, keeps the earlier estimate. It only submits no `enact` record, and one other member's suffices.
  A proposal that was reopened under protocol 8 stays `Voting` after the activation of 9, so only honest servers observe its suspension.
- **The same place:** under protocol 9 a former member's proposal vanished at its activation. It now stays until it expires, and `proposal list` shows it as `activated`.
- **Tests:** `control::tests::orders::a_proposal_that_has_never_passed_suspends_nothing_after_rotations`, and `control::restart_restores_the_origin_of_a_proposal_from_its_record_or_from_the_log` of the ledger.
- **Cost:** a change of the unreleased protocol 9, and one small file while a change of the policy is open.
