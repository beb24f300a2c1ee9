# doc-09: a quorum that restarts in unconfirmed homes stops commits (open)

- **Found by:** a reading of the manual, by a model.
- **How it shows:** servers in rebuilt, moved or read-only homes report `recovering_disk` until `confirm-intact`, or until the setting `confirm_intact`.
- **Cause:** their files equal those of a backup that was restored into such a home. If more than `f` of those sign, receipts become void.
- **No fix:** any rule that starts the first case starts the second. Three such rules [were built and removed](../old-disks.md#one-rule-for-stamps), because each voided receipts on real processes. Agreement among all servers does not help: backups of one moment agree too.
- **Test:** `the_latest_data_in_a_rebuilt_home_needs_no_confirmation`, an expected failure.
