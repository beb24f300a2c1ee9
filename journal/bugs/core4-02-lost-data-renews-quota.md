# core4-02: a server that loses `data/` renews every account's burst (open)

- **Found by:** an independent test of the core, by a model. It is a further trigger of [history/02](history-02-restart-renews-quota.md).
- **How it showed:** an account used its burst, and then one server of four twice lost `data/` and caught up. That server admitted 1.1 MB more each time: 3.4 MB in all, against a limit of 1.45 MB. Restarts that kept `data/` gave 32 to 48 KB each.
- **Cause, by reading:** without `data/account-debts`, `count_for_downtime` has no start time, and counts no downloaded entry.
- **No fix was attempted.** Entries have no times, so counting all of them would refuse accounts that are within their quota.
- **Test:** expected to fail: `quotas::tests::a_burst_before_the_loss_of_the_data_directory_is_not_renewed`.
