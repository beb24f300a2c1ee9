# ops4-03: a quorum of snapshots in rebuilt homes continues an old log

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** one of one, or three of four servers got snapshots of `data/` in homes without `stamp.json`, and all servers started. About 50 positions got a second receipt, without a warning. The manual denied that.
- **Cause:** such copies are only suspected, and the replies of all servers confirm them. This is a part of [K1](K1-old-copies.md).
- **No fix:** every server has the files and messages of the second start of homes that are rebuilt for each start. The newer disks are gone, so no rule saves their entries. A rule could only stop commits in both cases.
- **Failed:** that rule was the first one, and stopped federations in containers ([fixtest3-01](fixtest3-01-rebuilt-homes-stop-commits.md)).
- **Manual:** it states the case, and says to copy the files out of the snapshots, which makes them detected copies.
- **Test:** expected to fail: `a_snapshot_of_data_in_a_home_without_a_stamp_needs_peers_that_are_no_copies`.
- **Cost:** none.
- **Closed in 0.4.0** by [one rule for stamps](../old-disks.md#one-rule-for-stamps). Test: `a_quorum_of_rebuilt_homes_commits_only_if_their_configurations_confirm_the_data`.
