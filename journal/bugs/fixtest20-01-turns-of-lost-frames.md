# fixtest20-01: each frame without a copy delays other repairs by 3 s

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a repairable frame gave 503 for 30 s behind 10 such frames, and for 90 s behind 30.
- **Cause:** one range is repaired at a time, and each gets a first turn of 3 s.
- **Fix:** a frame's first turn yields to a new range once every responsive peer has refused or sent a damaged copy. Its second turn has the former timeout of the first. A block's assembly never yields early.
- **Limit:** a frame without any intact copy still waits 3 s for each such frame before its assembly. A slow or lying peer can extend each first turn to the former 3 s.
- **Test:** `new_frames_that_no_peer_has_do_not_delay_the_repair_of_another`, with a limit of 2 s instead of 6 s.
- **Rerun:** behind 30 such frames on four processes, the repair takes 0.5 s.
- **Cost:** one more turn for a frame without an intact copy, if other ranges wait.
