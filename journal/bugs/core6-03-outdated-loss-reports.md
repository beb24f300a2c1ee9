# core6-03: a downloading server falsely reported `too_many_lost_disks`

- **Found by:** an independent test of the core, by a model.
- **How it showed:** two of seven servers lost their disks and recovered in turn, during the download of a third.
- **Cause:** reports were dropped when the quorum round rose, which it does not during a download.
- **Fix:** the cause counts only the reports since the log last grew. Signing and proposals are unchanged.
- **Test:** `reports_of_lost_disks_do_not_add_up_while_the_log_grows`.
- **Rerun:** the cause does not appear.
- **Cost:** a downloading server shows a true cause only after its download.

The fix was corrected in fixtest18-02.
