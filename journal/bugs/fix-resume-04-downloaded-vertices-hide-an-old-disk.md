# fix-resume-04: a download before the late reply hid an old disk

- **Found by:** a reading of the code, by a model, after `old_copies_stop_signing_and_catch_up_on_a_late_reply` had failed at random on a loaded machine.
- **How it showed:** only in a unit test. Forty runs of the process test on overloaded cores passed, so it is not proven that this was the cause of that failure.
- **Cause:** a server on an undetected copy signs after the grace period. If it got its lost vertices from a third server before the newer one replied, it took them for its own, and went on signing. A server that did notice told its peers only at the next stall check, and its earlier reply stayed valid. Two stale servers then recovered from each other within 50 ms, and commits continued or not, depending on the rounds.
- **Fix:** while a reply is missing, an own vertex above all that the disk and the process have signed starts the recovery. A server that was signing reports that at once, and its peers ask it again.
- **Failed attempt:** the immediate report from a server that was still waiting too. The simulated liars then sent it, and `commits_resume_after_every_honest_server_has_referenced_its_own_wide_twins` measured 20.1 s against its limit of 20 s. Such a server reports at its next stall check, as before. One more byte in the recovery reply had likewise failed three other tests of the model.
- **Rejected on paper:** the same check after all replies, which would keep a second process with the same key from being named.
- **Tests:** `disk_copies::an_old_disk_stops_signing_if_a_lost_vertex_arrives_before_the_last_reply`, which failed before, and `a_stale_disk_discards_the_reply_of_a_peer_that_then_reports_a_lost_disk`. The process test is unchanged. A variant that delays one copy until the other has the log passed 20 of 20 runs on overloaded cores.
- **Cost:** none measured.
