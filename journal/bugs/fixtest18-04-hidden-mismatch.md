# fixtest18-04: a stale `peer_identity_mismatch` returned when the link fell silent

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** for 23 s, after the case of daemon6-03 and a pause of the peer.
- **Cause:** that fix only hid the mismatch.
- **Fix:** none is stored beside a live link.
- **Test:** `a_peer_with_a_live_link_has_no_mismatch`, which fails with the fix reverted.
- **Rerun:** the script holds. **Cost:** none.
