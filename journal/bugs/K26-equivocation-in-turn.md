# K26: `equivocate-in-turn` delays commits beyond 5 s

Open in some seeds on slow links, and where machines are short of packets. Seen in the benchmarks of 400 servers, with a p99 of 5.8 s. `batch-for-quorum,delay-acks` and `mix` had a p99.9 of 5.4 and 6.6 s, and have no expected failure.
Figures of the wide-area model are predictions.

## On slow links

Found while writing the test of the other case: 31 modelled servers on 1.2 Mbit/s had a median of 37 s, although their uplinks averaged 11% of their rate.

**Cause.** Each reply that names or carries one twin was charged as 2 KiB.

**Fix.** The charge falls with the uplink; see [core2-05](core2-05-returning-server-on-slow-links.md). The p99 exceeded 5 s in 7 of 12 seeds, and is 1.9 to 4.8 s. One seed still refuses 12% of the events.
Earlier attempts at that change failed four other tests; they lacked the limit on requests for overdue vertices, and the full charge beside own batches.

**Test.** `latency_limits::commits_take_under_5_seconds_on_slow_links_while_liars_equivocate_in_turn`.

**What remains.** An independent test of the fix, by a model, ran further seeds: 15, 26, 45 and 50 have a p99 of 7.5 to 10.2 s. The cause is not isolated.
`latency_limits::no_seed_takes_over_5_seconds_on_slow_links_while_liars_equivocate_in_turn` runs seed 26, and is expected to fail.

## On machines that are short of packets

`latency_limits::…while_liars_equivocate_in_turn_and_acknowledge_nothing` is expected to fail, with a p99 of 6.2 to 10 s on three seeds.
[K25](K25-wide-vertices-without-acknowledgements.md) has its cause in the model, and the attempts.

## Later

[F1](../few-twins.md) fixed the case of slow links, whose test now passes. 400 real servers at `b594571` had a p99.9 of 6.4 s and refused 13%, which led to [a change of the acknowledgement window](../downlink-floods.md#the-acknowledgement-window).
A later run stalled, because [one lagging server blocked all proposals](../exposure-stall.md).
