# X7: commits take over 5 s after honest servers have referenced their own wide twins

Open. Found by a model's reading of the commits since `920c0be`: two tests allowed 20 s and 50% refusals.

**Cause.** Below 32 servers there are no version checks, and on slow links every server fetches `f` twins from every peer.

**Test.** `withheld_vertices::commits_take_under_5_seconds_after_every_honest_server_…` is expected to fail: 14 s on 0.6 Mbit/s.
The 50% include a time without a quorum. `bandwidth::nothing_is_refused_when_all_liars_equivocate_after_honest_servers_have_caught_up` allows no refusal from 2.5 s after the last start, and passes.

**Partial fix.** The changes of [core2-05](core2-05-returning-server-on-slow-links.md) lowered the predicted p99 of 12 seeds from 7.1 to 19.4 s, with a mean of 13.4 s, to 4.9 to 13.7 s, with a mean of 7.2 s.

**Failed attempts.** In one slow seed, proofs of equivocation are half of the bytes that a server sends. Five seeds took 4.7 to 11.3 s, and the same with two recipients of each proof in place of four.
Pacing the proofs as replies gave 5.7 to 12 s.
