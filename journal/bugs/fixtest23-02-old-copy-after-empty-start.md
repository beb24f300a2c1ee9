# fixtest23-02: an old copy that was put back after an empty start went undetected

- **Found by:** an independent test of the fix of ops7-01, by a model.
- **How it showed:** a quorum started on empty disks in homes without a stamp, and then got old copies. They continued the old log, which voided 24 to 60 receipts.
- **Cause:** with `5a83a3a`, the empty start no longer stamped the home. No release has that commit.
- **Fix:** the commit is undone.
- **Test:** `an_unstamped_backup_is_detected_after_a_start_on_an_empty_disk`.
- **Cost:** ops7-01 is open again. It pauses commits, and loses nothing.
- **Rerun:** the first cases hold.
