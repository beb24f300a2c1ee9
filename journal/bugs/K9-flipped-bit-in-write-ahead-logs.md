# K9: one flipped bit in `f + 1` write-ahead logs stopped commits

**Known from** `journal/log-damage.md`.

**Cause.** A checksum detected the bit but could not correct it, so each of those servers was stale.

**Fix.** The parity of K4 restores any one page of each group, also an unreadable one, and the start rewrites that page.

**Still open.** Two damaged pages in one retained group, on each of `f + 1` servers at once. More parity only moves that number. A server that has lost a group cannot know what it signed in it,
and more than `f` such servers cannot learn it from a quorum. `loss_of_two_pages_of_one_group_does_not_make_the_server_stale` is expected to fail.

**Tests.** `any_damage_to_one_page_loses_nothing` and `start_rewrites_a_restored_page`. Two tests expected one bit to be reported as a loss; they now damage two pages, as do half of the simulator's flips.
The scenario step `corrupt_disk` damages four. The case takes trailers for groups; a copy that skips them fails on `3138a72` and holds now, with both pages restored.

**Cost.** See K4.
