# K7: Beside an excluded author, every round waited for a server that downloaded the log

Found by a model's reading of the code during development, and shown on processes by an independent test of stalls, by a model: rounds of 5.3, 6.6, 8.3 and 10.2 s.

**Cause.** A quorum that needed an excluded author waited for every connected peer, however far behind. The wait was 80 measured rounds, so each one lengthened the next.
The shorter wait for avoided authors with an excluded parent grew in the same way.

**Fix.** Both waits count pacing intervals. They are only for peers that have proposed within the last 16 rounds and have not paused their batches. A peer that lets the long wait expire gets no second one until it has reached that round.

**A consequence.** The wait had been the only way for a lagging server to catch up while the quorums contained twins. With this fix alone, none of 12 simulated returns beside an equivocator succeeded. K5 fixes that.

**Tests.** `exclusions::no_round_waits_for_a_server_that_downloads_the_log` (13.6 s before) and `rounds_wait_only_once_for_a_frozen_server`.

**Rerun.** 220 rounds in 45 s instead of 5, and a longest pause of 0.8 s.

**What remains.** If excluded and frozen servers together exceed `f`, commits pause once for 3 s; see [fixtest5-03](fixtest5-03-connected-peer-beside-excluded.md).
