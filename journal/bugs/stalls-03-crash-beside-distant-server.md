# stalls/03: One crash beside a distant server paused all commits for 6 to 18 s

Found by an independent test of stalls, by a model: 4 servers, one with a round trip of 400 ms, and a kill of another.

**Cause.** `56c5e08` made a proposal wait 16 stall timeouts before it added `4f` rare vertices of avoided authors. A server that is two rounds late is avoided, and its vertices in flight are rare,
because announcements leave only with a proposal. The crashed server was still expected, so nothing ended the wait.

**Fix.** That wait is removed. It had not cured K23, for which it was written. Expecting only reachable peers, as the original report suggested, would have left the pause for a frozen peer.

**Tests.** `distance::a_crash_beside_a_distant_server_pauses_no_commit` and `a_crash_beside_a_briefly_held_uplink_pauses_no_commit`; both failed before. The unit test of the removed wait is deleted.

**Rerun.** Commits paused for 0.7 s instead of 6.1 to 6.9 s, and for 0.3 s instead of 18 s with the held uplink.

**Cost.** Under `reveal-to-one`, the victim can again reference a long hidden chain after one late honest vertex. That once paused 400 real servers for 10 s; see K23.
