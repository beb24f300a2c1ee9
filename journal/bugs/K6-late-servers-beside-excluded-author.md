# K6: Two late servers beside an excluded author deadlocked for 16 stall timeouts

Found by the project's own benchmarks, which a model ran, and traced by an independent test of stalls, by a model: 7 servers, one excluded, and two that restart together.

**Cause.** The first proposal of a process never filled a round below the quorum round. The running servers waited for the two to fill it, and each of the two waited for the other.

**Fix.** Every proposal may fill the last two rounds. The signing floor and the latest own round still bound it.

**Tests.** `exclusions::two_servers_that_restart_together_pause_no_commit` paused for 10.5 s before. `forks::excluded_liar_still_completes_a_round_that_a_joiner_skipped` relied on the bug to make its joiner skip.
Its joiner now gets the proof only after its first proposal, with the same assertions, and `joiner_fills_a_round_whose_quorum_would_need_an_excluded_liar` has the other order.

**Rerun.** A pause of 1.3 s instead of 11 to over 20 s.

**Cost.** A server on an old copy that no responder reveals can now repeat a lost round up to two rounds lower. It counts toward `f` in either case.
