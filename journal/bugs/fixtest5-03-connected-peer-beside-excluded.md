# fixtest5-03: a frozen or wiped peer beside an excluded server pauses commits for 80 round intervals

Open. Found by an independent test of the fixes, by a model. It is what remains of [fixtest4-01](fixtest4-01-crash-beside-excluded.md), and no regression.

**Symptom.** Four processes had rounds of 200 ms, and one was excluded for an equivocation. A fault of another delayed submissions by 11 s (SIGSTOP, or all packets dropped),
17 s (restart with an empty `data/`) or 17.5 s (blocked fsync). Without the exclusion, dropped packets and the empty `data/` cost 1 s. No event is lost.

**Cause.** Excluded and absent servers together exceed `f`, so the quorum needs the excluded author. `QuorumWait::poll_deadline` then waits 80 pacing intervals for a connected peer that lags.
A silent peer counts as connected for three keepalive intervals, and so does one that recovers its disk and signs nothing.

**Why it is open.** The finder proposes a limit of about 3 s for a peer that sends no new vertex during the wait. That was not tried.
A peer that fetches twins may send none either, and not waiting for such peers stopped commits in [core2-04](core2-04-absence-beside-liars.md).

**Tests.** `exclusions::a_frozen_server_pauses_commits_for_under_5_seconds_with_long_rounds` and `exclusions::a_wiped_server_pauses_…` are expected to fail, with pauses of 15 s. Their controls have no exclusion.
