# fixtest10-01: homes that get a copied stamp for each start are suspected again

- **Found by:** an independent test of the fix of [ops4-01](ops4-01-restored-home-stamp.md), by a model.
- **How it showed:** an init step installed the same `stamp.json` before each process, and one server was absent. After a resume, a move of `data/`, a restart in place or an upgrade, no server was `current` within 20 s. Deleting the stamps made them detected copies, because the step installed its stamp again.
- **Cause:** a regression of that fix. `has_copied_home_stamp` describes only the previous opening of the stamps, and is cleared by one that finds an original in the home or a detected copy in `data/`. `resume finish` opens them twice.
- **No fix:** each of these starts has the files of a snapshot of `data/` from the previous run beside a restored home stamp. Keeping the flag would let that snapshot pass, which is the fork of ops4-01. This was reasoned, and no change was run. The fix stays, because a fork is worse than a wait.
- **Manual:** "Homes in containers" names these starts, and says to keep the home on a volume and `stamp.json` out of images. "Moving a server" removes it from the image first. With that step, the case of the restart in place became `current` beside the absent server (one run on processes).
- **Tests:** expected to fail: `a_home_stamp_from_an_image_is_no_copy_after_a_restart_in_place`, `a_home_stamp_from_an_image_is_no_copy_after_a_confirmed_copy_of_data`.
- **Cost:** none beyond that of ops4-01.
- **Closed in 0.4.0** by [one rule for stamps](../old-disks.md#one-rule-for-stamps). Test: `the_setting_confirms_data_in_a_home_from_an_image_at_every_start`.
