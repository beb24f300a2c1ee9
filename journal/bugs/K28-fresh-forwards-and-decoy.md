# K28: liars with fresh events take the relays from a new hot server

Open. Known from [the analysis of relays](../relay-fairness.md#priority-for-established-origins).

**Cause.** Relays cannot tell liars with fresh events from an honest origin whose load starts later.

**Test.** `latency_limits::a_new_hot_server_refuses_nothing_while_liars_forward_fresh_events` is expected to fail: 12% are refused on 13 modelled servers, and none without the liars' load. The [decoy batch](../author-rate.md#delayed-acknowledgements) of the same ID has no test, because no behaviour builds it. Figures of the wide-area model are predictions, from one seed unless stated.
