# fixtest4-03: a peer without the block made its assembly 10 times slower

**Found by** an independent test of the fixes, by a model. Beside a wiped server, 8 damaged frames stopped commits for 50 to 78 s, and for 5 s if that server was down.

**Cause.** The sources take turns, and only a reply with entries ended a turn. After each round of the other peers, the repair waited 2 s for the one that had refused.

**Fix.** A refusal ends a turn too. A peer that has let two requests expire had the same effect; the others now wait for its turn only once in 10 s.

**Test.** `peer_that_supplies_nothing_hardly_delays_an_assembly`: 5 s of simulated time beside a refusing peer and 7 s beside a silent one; 72 s and 74 s without the fix.

**Cost.** None measured. No message changed.
