# seed-05: beside `f` equivocators, a distant server sometimes returns late

- **Found by:** a model, which ran a test of [core2-04](core2-04-absence-beside-liars.md) with seeds 15 to 35.
- **How it shows:** one of seven simulated servers has a round trip of 400 ms, and returns after 20 s while two equivocate. It was `current` after 27 s in seed 31, and after 5 to 11 s in the other 20 seeds. With full chain requests, one of the seeds 20 to 61 takes over 18 s: seed 25.
- **Cause:** not traced. In a similar run, the server fetched rounds with twins only as fast as the federation added them.
- **Attempts:** those of [K5](K5-lagging-server-under-endless-twins.md). The first attempt of [fixtest17-02](fixtest17-02-freeze-beside-equivocators.md) cured this seed, and made four others take 16 s or more.
- **Fix:** [F1](../few-twins.md). A search from seed 25 upward found no late seed in nine minutes.
- **Test:** `distance::a_distant_server_is_current_within_18_seconds_of_its_return_beside_equivocators` runs eight seeds.
