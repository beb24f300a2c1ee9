# fixtest14-02: a block whose intact entries are isolated takes minutes to assemble (open)

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** each of four servers lost 6 to 8 sectors of one frame with 20 posts, and 18 of those kept exactly one copy. Commits stopped for 55, 171 and 178 s, and once for over 240 s.
- **Cause:** the parts have inexact positions and overlap in no copy, so each junction is a guess. Each wrong attempt also paused for up to 1.6 s, whatever its size.
- **Partial fix:** the pause is at most 100 ms plus 50 ms for each 8 KiB of the attempt. Three reruns on processes took 30, 55 and 57 s.
- **Failed attempts:** limits of 36 or 100 conflicting copies instead of 12, and of 120 unpaused ones instead of 40, showed no gain. A fix needs the order of the parts on their sender's disk, which no peer message carries.
- **Tests:** `the_pause_after_many_failed_attempts_depends_on_their_size`, which fails without the limit, and the expected failure `zeroed_sectors::block_whose_intact_entries_are_isolated_is_assembled_within_a_minute`.
- **Cost:** a small repair that keeps failing makes up to 10 attempts a second instead of 0.6.
