# fixtest5-03: a frozen or wiped peer beside an excluded server paused commits for 80 round intervals

Found by an independent test of the fixes, by a model. It is what remained of [fixtest4-01](fixtest4-01-crash-beside-excluded.md), and no regression.

**Symptom.** Four processes had rounds of 200 ms, and one was excluded for an equivocation. A fault of another delayed submissions by 11 s (SIGSTOP, or all packets dropped),
17 s (restart with an empty `data/`) or 17.5 s (blocked fsync). Without the exclusion, dropped packets and the empty `data/` cost 1 s. No event is lost.

**Cause.** Excluded and absent servers together exceed `f`, so the quorum needs the excluded author. `QuorumWait::poll_deadline` then waited 80 pacing intervals for a connected peer that lags.
A silent peer counted as connected for three keepalive intervals, and so did one that recovers its disk and signs nothing.

**Fix.** The wait ends after 3 s unless the peers that it needs show activity: an own vertex, an announcement of one, a report that they are blocked, or a request for vertices.
A new vertex alone is not the criterion, because a peer that fetches twins sends none. A server whose group commit has lasted a stall timeout announces nothing, and one that reports a lost disk counts as disconnected.

**Rerun.** On four processes, commits paused for 3.1 to 3.3 s after SIGSTOP, held links or a blocked fsync, and for 2.1 s with the empty `data/`. The p99 was at most 4.5 s.
If the excluded server keeps equivocating, more than `f` servers are faulty. The pauses are then the same, but every round needs a fetch of twins, and the p99 is 10 to 11 s, as after a crash.

**Tests.** `exclusions::a_frozen_server_pauses_commits_for_under_5_seconds_with_long_rounds` and `exclusions::a_wiped_server_pauses_…` had pauses of 15 s.
Also `parent_selection::a_stalled_server_announces_no_vertex_while_its_disk_is_blocked`. In `parent_selection::an_equivocator_completes_a_quorum_only_after_16_…` the 80 intervals now need active peers.

**Failed attempt.** Treating a lost disk like a download skipped this wait, but started that of a sole holder, of 4 s. Beside a server that kept equivocating, rounds then took over 1 s.

**Cost.** After a peer is silent for 3 s, quorums reference the excluded authors, whose twins the others must then fetch ([core2-04](core2-04-absence-beside-liars.md)).
[fixtest17-02](fixtest17-02-freeze-beside-equivocators.md) measures that cost.

**What remains.** A peer that is slow or only sends still counts as active; see [fixtest17-03](fixtest17-03-slow-peer-beside-excluded.md).
