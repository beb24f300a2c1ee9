# fix-55: under protocol 9, `audit` fails on an intact pruning server

- **Found by:** an independent test by a model, of the fixes for 0.5.0.
- **How it showed:** "the log has no seal of the snapshot", after an order had delayed the seal of one segment in a backlog.
- **Cause:** since [seed-08](seed-08-one-seal-for-each-commit.md), one record can put several seals into effect. The audit compared its snapshot only with the last.
- **Fix:** it compares all of them. The snapshot builder and the seal scanner already did, and the handover needs only the last, because seals are recorded in order.
- **Test:** `pruning::an_audit_accepts_a_snapshot_whose_seal_takes_effect_together_with_later_ones` in the simulator. Each of its four seeds failed.
- **Cost:** none.
