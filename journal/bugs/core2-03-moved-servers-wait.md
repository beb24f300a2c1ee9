# core2-03: servers that were moved together stopped commits

- **Found by:** an independent test of the core, by a model.
- **How it showed:** two of four homes were copied to new disks, as the manual said, and one server was absent. The two never signed.
- **Cause:** a cost of the fix of [K1](K1-old-copies.md). A moved `data/` counts as a copy.
- **Fix:** the manual's "Moving a server" deletes the stamps in the new location, and the cause `recovering_disk` names it. Such a move costs no quorum. The deletion follows the copy, so that no archive of the move passes for an original later.
- **Open:** without that step, commits wait if more than `f` servers are moved at once beside an absent one, or `q` of them at all. One suffices if `f` servers are absent and the others restart with it ([fixtest3-05](fixtest3-05-one-snapshot-and-one-copy-fork.md)). No program can do better. A move is a copy whose original never runs again, and neither the copy nor a lagging peer can observe that. The servers have the same files and messages if the originals went on to certify entries with the absent server, and then signing forks the log.
- **Founders** who copy their homes before the first start wait for an absent founder too, unlike with 0.2.0. Their inputs are those of [U5](U5-backup-before-first-start.md), in which signing began a second log. `docs/founding.md` has the step.
- **Tests:** `moved_homes::servers_that_are_moved_as_documented_commit_beside_an_absent_one`; expected to fail: `disk_copies::two_moved_servers_that_keep_their_stamps_sign_beside_an_absent_one`.
- **Cost:** one more command in a move.
- **Closed in 0.4.0** by [one rule for stamps](../old-disks.md#one-rule-for-stamps). Test: `servers_that_are_moved_as_documented_commit_beside_an_absent_one`.
