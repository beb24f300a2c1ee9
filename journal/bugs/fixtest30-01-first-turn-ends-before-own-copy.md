# fixtest30-01: a frame that needs the server's own copy loses its first repair turn

- **Found by:** an independent test of the fixes, by a model. The fix of fixtest25-02 caused it.
- **How it showed:** a frame with damage on all four servers, of which the reading server had the only copy of six sectors, gave 503 for 92 s after a client had read 30 frames that no server had. It took 2 s before that fix.
- **Cause:** the own damaged copy is used with probability 1/2, but the first turn ended as soon as no peer supplied the next entry. The frame then waited 3 s for the second turn of each lost frame.
- **Fix:** none; the bug is open.
- **Test:** `frames_that_no_peer_has_do_not_preempt_an_assembly_that_needs_the_own_copy`.
- **Failed attempt:** ending the first turn only after the own copy was tried passes that test, but on four processes 6 of 12 runs still exceeded their timeout of 15 or 30 s (4 of 7 without it). The test therefore covers only one cause; the other is not traced.
- **Second failed attempt:** additionally yielding early only to a range without a turn repaired the frame within 4.4 s in all 12 runs. But if a client reads a new lost frame every 2 s, a frame that needs the own copy was then starved for over 10 s in 3 of 5 runs, against 0 of 8 without either change.
