# fixtest20-01: each frame without a copy delays other repairs by 3 s

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a repairable frame gave 503 for 30 s behind 10 such frames, and for 90 s behind 30.
- **Cause:** one range is repaired at a time, and each gets a first turn of 3 s.
- **Open:** no fix was tried. A turn could end once all peers have answered without an intact copy.
- **Expected failure:** `new_frames_that_no_peer_has_do_not_delay_the_repair_of_another`.
