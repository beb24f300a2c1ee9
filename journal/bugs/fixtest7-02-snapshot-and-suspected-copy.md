# fixtest7-02: one snapshot and one suspected copy forked the log

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** as [fixtest3-05](fixtest3-05-one-snapshot-and-one-copy-fork.md), with a copy whose only sign was the home's missing stamp. 100 positions got a second receipt.
- **Cause:** that fix still counted the replies of suspected copies toward a quorum.
- **Fix:** a suspected copy replies as any other unconfirmed copy. Its own handshake state is deleted.
- **Test:** `disk_copies::a_suspected_copy_replies_as_an_unconfirmed_copy`. `the_reply_of_a_detected_copy_completes_no_quorum_while_a_reply_is_missing` loses the case that expected the old behaviour.
- **The first case, rerun:** holds.
- **Cost:** if `f` servers are absent and the others start together, one home that has lost its stamp, or was copied with it before the first start, stops commits until its stamps are deleted ([core2-03](core2-03-moved-servers-wait.md)).
