# K28: liars with fresh events take the relays from a new hot server

Open. Known from [the analysis of relays](../relay-fairness.md#priority-for-established-origins).

**Cause.** Relays cannot tell liars with fresh events from an honest origin whose load starts later.

**Failed attempts.** Each rule was built and run with the options of the test, and with those of `an_established_hot_server_refuses_nothing_while_liars_forward_fresh_events`.

| Rule of a relay | Refused beside a new hot server | Beside an established one |
|---|---|---|
| Reservations by past usage (kept) | 11.9% | 0 |
| Equal reservations for all origins of the last second, alone or as a minimum | 12.1% | 5.8% |
| Refuse an origin that has got over twice as much as one that was just refused | 13.0% | 13.9% |
| Refuse events older than 1 s, which show a lasting overload of their origin | 16.0% | 0 |
| The same from 0.5 s | 17.5% | 0 |

The test's 1,500 events a second need nearly all of the honest authors' rates, so it passes only if the liars get almost nothing. With the kept rule, 600, 900 and 1,200 a second have no refusal.

**Test.** `latency_limits::a_new_hot_server_refuses_nothing_while_liars_forward_fresh_events` is expected to fail: 12% are refused on 13 modelled servers, and none without the liars' load. The [decoy batch](../author-rate.md#delayed-acknowledgements) of the same ID has no test, because no behaviour builds it. Figures of the wide-area model are predictions, from one seed unless stated.

With [the bounds on floods](../flood-bounds.md#open), six seeds refuse 10 to 17%, against 8 to 12% before. A larger committee refuses more.
