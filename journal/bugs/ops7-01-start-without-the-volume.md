# ops7-01: one start without the data volume makes the intact `data/` a copy

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** the first start after an upgrade, a move or the founding found an empty `data/` on a quorum. With the untouched volumes back, `too_many_lost_disks` remained.
- **Cause:** that start stamps the home for a `data/` that never signs, so the intact one has a lower generation.
- **Failed attempt:** with `5a83a3a`, a lost disk got its first stamps only once it signed. That cured the three cases, but let old copies fork the log (fixtest23-02), so it is undone.
  An unstamped old backup and the unstamped intact volume look the same.
- **Remedy:** the operators delete both stamps, as in a move.
- **Test:** `a_first_start_without_the_data_volume_does_not_make_that_volume_a_copy`, expected to fail.
- **Closed in 0.4.0** by [one rule for stamps](../old-disks.md#one-rule-for-stamps). Test: `a_start_without_the_volume_changes_no_verdict_on_that_volume`.
