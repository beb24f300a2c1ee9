# core4-02: a server that loses `data/` renews every account's burst (partly open)

- **Found by:** an independent test of the core, by a model. It is a further trigger of [history/02](history-02-restart-renews-quota.md).
- **How it showed:** an account used its burst, and then one server of four twice lost `data/` and caught up. That server admitted 1.1 MB more each time: 3.4 MB in all, against a limit of 1.45 MB. Restarts that kept `data/` gave 32 to 48 KB each.
- **Cause, by reading:** without `data/account-debts`, `count_for_downtime` has no start time, and counts no downloaded entry.
- **Fix:** the home has a copy of the file, and a start uses the newer one. The download skips the entries that those debts include. A home that refuses the write changes nothing else.
- **Open:** a server that loses both files renews the bursts, and so does a new member (history-32: 2.13 MB against a limit of 1.23 MB). Entries have no times, so counting the whole log would refuse accounts that are within their quota.
  Peers have the debts, but asking them needs a new message with up to one row for each active account, from `f + 1` peers against liars. It would save one burst of 1 MiB for each lost home, so it was not built.
- **Tests:** `the_loss_of_the_data_directory_renews_no_burst_and_charges_no_entry_twice` and `a_home_that_cannot_hold_the_debts_fails_no_start_and_renews_no_burst`, on processes;
  `a_lost_old_or_corrupt_debt_file_renews_no_burst_beside_the_other_one`. Expected to fail: `the_loss_of_both_debt_files_renews_no_burst`.
- **Rerun:** on four processes, one run each, the account added 3.14 MB before and 1.11 MB now, against a limit of 1.13 MB.
- **Cost:** a second unsynced write every 5 s.
