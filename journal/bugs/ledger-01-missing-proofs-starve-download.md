# ledger/01: day proofs that no peer had took the download's requests

**Found by** an independent test of the ledger, by a model. With 60 proofs missing everywhere, a distant server downloaded one chunk in each round trip.

**Cause.** All requests for history shared one limit, and a proof counted toward it also during its back-off. Separately, with more than 32 missing proofs, each
recomputation waited for a new timeout of its fetch.

**Fix.** The download, repairs and day proofs each have a request tracker. A proof whose fetch has timed out once may be recomputed at any later time.

**Tests.** `unavailable_proofs_do_not_delay_the_download` (34.7 s before, limit 4 s) and `many_missing_proofs_are_recomputed_without_a_pause_after_each`
(62.8 s before, limit 25 s). The case holds.

**Cost.** At most four proofs are requested at once. Not measured.
