# fixtest25-02: a frame whose assembly makes progress is preempted and starved

- **Found by:** an independent test of the fixes, by a model. The fix of fixtest20-01 caused it.
- **How it showed:** a frame with different damage on each server gave 503 for 62 s, while a client read 30 frames that no server had, one every 2 s.
- **Cause:** the first turn ended once all peers had sent damaged copies, even if those supplied entries. Each new range then preceded the frame's second turn.
- **Fix:** only answers since the last added entry count. A first turn also yields early to a range that has had one turn.
- **Test:** `new_frames_that_no_peer_has_do_not_preempt_the_assembly_of_another`.
- **Rerun:** that case takes 0.1 s on four processes, and that of fixtest20-01 still 0.5 s.
- **Cost:** second turns start sooner, and a new range waits until such a turn has made no progress for 3 s. A lost frame whose copies keep supplying wrong entries uses its whole first turn.
