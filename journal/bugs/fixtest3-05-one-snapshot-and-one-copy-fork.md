# fixtest3-05: one snapshot and one detected copy forked the log

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** beside a lagging server and an absent one, 100 positions got a second receipt.
- **Cause:** the two servers that looked intact counted the copy's reply toward their quorum, began to sign, and then confirmed the copy.
- **Fix:** while a reply is missing, those of detected copies do not count.
- **Test:** `disk_copies::the_reply_of_a_detected_copy_completes_no_quorum_while_a_reply_is_missing`.
- **The first case, rerun:** holds.
- **Cost:** if `f` servers are absent and the others restart beside one that was moved with its stamps, commits wait until the stamps are deleted.
