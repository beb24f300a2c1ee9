# K9: one flipped bit in `f + 1` write-ahead logs stopped commits

**Known from** `journal/log-damage.md`.

**Cause.** A checksum detected the bit but could not correct it, so each of those servers was stale.

**Fix.** The parity of K4 restores any one page of each group, also an unreadable one, and the start rewrites that page.

**Damage added up.** A start did not rewrite a damaged or torn trailer, so one later flipped bit lost the group. On 2 of 4 processes, one bit before each of two starts stopped commits on `d7558e2`.
The start now recomputes each trailer and rewrites one that differs, and that case holds. Test: `start_rewrites_a_torn_or_damaged_trailer`.

**Still open, and no fix removes it.** Two damaged pages in one retained group, on each of `f + 1` servers between two starts. More parity only moves that number. A server that has lost a group cannot know
what it signed in it. With `f + 1` such servers, at most `2f` have their records, and `f` of those may lie, so a vertex that a quorum has stored can be unknown to every server that answers.
Signing again could then fork the log, so they stop with `too_many_lost_disks` until a resume, as 4 processes do. `loss_of_two_pages_of_one_group_does_not_make_the_server_stale` is expected to fail.

**Tests.** `any_damage_to_one_page_loses_nothing` and `start_rewrites_a_restored_page`. Two tests expected one bit to be reported as a loss; they now damage two pages, as do the simulator's flips in that log. The simulator also damages one page on all servers.
The scenario step `corrupt_disk` damages four. The case takes trailers for groups; a copy that skips them fails on `3138a72` and holds now, with both pages restored.

**Cost.** See K4.
