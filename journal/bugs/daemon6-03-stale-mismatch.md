# daemon6-03: `peer_identity_mismatch` stayed beside a live link

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** after one slow, stale DNS answer.
- **Cause:** the dial failed after the peer's own dial had made the link and cleared the mismatch.
- **Fix:** a peer with a live link has no mismatch.
- **Test:** `a_peer_with_a_live_link_has_no_mismatch`.
- **Rerun:** no cause remains.
- **Cost:** none.

The fix was corrected in fixtest18-04.
