# X7: commits take over 5 s after honest servers have referenced their own wide twins

Open. Found by a model's reading of the commits since `920c0be`: two tests allowed 20 s and 50% refusals.

**Cause.** Below 32 servers there are no version checks, and on slow links every server fetches `f` twins from every peer.

**Test.** `withheld_vertices::commits_take_under_5_seconds_after_every_honest_server_…` is expected to fail: 10 s on 0.6 Mbit/s. On `3138a72`, 12 seeds took 8 to 11 s or 17 to 23 s, so an unrelated change can fail the test that allows 20 s.
The 50% include a time without a quorum. `bandwidth::nothing_is_refused_when_all_liars_equivocate_after_honest_servers_have_caught_up` allows no refusal from 2.5 s after the last start, and passes.
