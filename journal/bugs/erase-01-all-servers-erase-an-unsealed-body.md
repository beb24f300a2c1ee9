# erase-01: sealing stopped if every server erased an unsealed body (fixed)

- **Found by:** the design. An independent test by a model then showed it with default settings, which have no erasure policy.
- **How it showed:** nothing was sealed or pruned any more, on any server. A handover waited for the same body.
- **Cause:** all members must encode equal bytes, so a stripe needed every body that no certified rule drops.
- **First fix:** an enacted [order](../orders.md) makes the stub final. That needs a policy and its keys.
- **Fix:** members [seal the stub](../omitted-bodies.md) once no member supplies the body. `holding` does not wait for a body that the member's operator has erased.
- **Cost:** a table that differs from the sealed one no longer halts its server, which replaces it. A different snapshot still does. No format changes.
- **Follow-ups:** [erase-06](erase-06-liar-splits-the-tables.md) and [fix-71](fix-71-omission-halts-release-0.4.0.md).

**Tests:** `omitted_bodies::*`, and on real processes `orders::version_9_lets_sealing_continue_*` and `pruning::a_handover_waits_for_no_unsealed_body_*`.
`sealing::a_server_that_has_computed_another_seal_halts` altered a table's digest. It is now two tests: that server stores the sealed table, and one with another snapshot halts.
