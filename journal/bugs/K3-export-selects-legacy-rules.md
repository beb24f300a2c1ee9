# K3: an untrusted export could select the legacy commit rules

**Found by** a reading of the code, in `journal/library-review.md`.

**Cause.** Without a stored certificate, the excerpt names the rules. The legacy ones order a batch on a majority of acknowledgements, which on a DAG of the current rules need not include a verifier.

**Fix.** If no certificate fixes the rules, a replay under the legacy ones verifies every event, and ends before a batch with an invalid one. An intact signer replays its own records first, so
it still refuses a different order.

**Test.** `legacy_rules_that_an_excerpt_selects_order_no_forged_event`. There is no case on processes.

**Cost.** Signature checks in that replay only.
