# held-01: a few slow servers make all others wait in every second round

**Found by** a model, in the traces of 400 servers on separate hosts.

## How it showed

Without any fault, beside four or five hosts that had lost 25 to 55% of their CPU time, 200 to 370 of the 400 servers waited the full half interval of V7 in about 40% of the rounds.
Rounds took 220 ms instead of 200, and commits often needed a round more. The median receipt took 1.6 s, against 1.4 s on hosts without a very slow one.

## Cause

A slow author's vertices arrive in bursts. Over a third of the servers give an edge to one of them, and in the next round a majority reports the author.
At all other servers those children are then held for their parent. No quorum exists without them, but the proposal waited for the last expected vertices all the same, and then took the children.

## Fix

A proposal does not wait if the vertices that are held only for a parent complete its quorum, and the expected ones are too few to replace them.
Test: `waits_for_an_expected_vertex_only_if_it_can_replace_the_children_of_a_held_one`.

## What failed

The first version also applied beside excluded authors. On slow links beside `equivocate-in-turn`, 32 seeds of the model then refused 18 events instead of 12, and one test failed. Without that case they refuse 12 again.
Under the attack of [K25](K25-wide-vertices-without-acknowledgements.md) it raised the refusals of 24 seeds from 28.0 to 30.6%, in the first 17 rounds, in which no vertex is wide yet and slow honest authors are avoided.
Switching it off beside over `f / 4` avoided authors failed two tests of floods and one of K30. It now applies only while rounds take at most 1.25 intervals, as they did at 400 servers.

The model did not show the wait. Slow servers with random delays of up to 900 ms stayed avoided, and those with 330 or 500 ms more in one second of five caused almost none.
Counting edges as announcements would not help, because a third of the servers is no majority.
