# K12: under overload on slow uplinks, a returned server never became `current`

**Known from** the project's own caveats. An independent test of stalls, by a model, showed it on ten processes, with and without flooders.

**Causes.** The duplicates of daemon/09. With those fixed the download only kept pace (3,186 of 3,294 new entries): a saturated source gives a requester a small share,
the window held too few replies to grow beyond about four requests, and the ranking put those on the sources that it knew. Once at the DAG, the server met stalls/02.

**Fix.** While replies take longer than a period, at least one request for each source is outstanding, up to 24, and they are spread evenly. The uplink scheduler is unchanged.

**Test.** `download_uses_all_sources_that_each_have_a_small_share_of_their_uplink`, which takes 86 s without the fix and allows 35 s.

**Result.** Without flooders the case held in two runs of two. With flooders the server reached the DAG and was `current` for 65% of the time, below the case's 70%. After the
fix of stalls/02 was merged it was 100%, in one run.

**Cost.** On a slow downlink, up to 24 chunks queue instead of about four. Not measured.

**The remainder.** A model's test showed it beside a liar that has a ten times faster link and floods beyond the rules, as in [K24](K24-floods.md). Seven simulated servers on 2 Mbit/s are overloaded, and one is absent for 20 s.
It is still 21 s behind after 145 s. Beside a flood within the rules it comes within 5 s in about 60 s. Thirteen servers on 3 Mbit/s need about 115 and 35 s, and 35 s if the flooders' links are not faster.
`bandwidth::a_returning_server_reaches_an_overloaded_log_while_a_liar_floods` passes since the model applies a server's limit on reads. It has one seed, and a slightly lower limit left the server at 41% of the log, so the margin is small.

**Failed attempts.** With two outstanding requests for each source, the lag rose to 34 s and was 12 s at the end. Following the log until the lag is one wave changed nothing.
