# flaky-02: the entries could arrive before the offer of a snapshot

A model saw `a_wiped_server_joins_from_a_snapshot_and_calls_no_saved_event_expired` fail in 1 of 5 runs beside two busy loops on two cores. The wiped server had all 6,062 entries 1 s after its start, and had downloaded no snapshot.

**Cause.** A server requested entries while it asked for the newest seal and its manifest, which takes two round trips. A log of about 1 MB could arrive first. The server was then complete and correct, but the test needs one that lacks its first entries.

**Tried.** An empty log requested no entries until its first probe had an answer or was repeated. That passed the test below, but delays every first download. `download_fills_a_narrow_link_with_few_duplicates` took 5.2 s for a link time of 3.9 s and failed, as did three tests of `retired_keys`. It was not kept.

| Other options | Why not |
|---|---|
| The test's peers prune, so that nobody has the first entries | The wiped member would not be `current` before it has its shards, whose download the test slows down |
| The test wipes the server again after a lost race | That reruns it until it passes |

**Fix.** An empty log whose target may be 16 segments away stops requesting entries after its first verified chunk, until its first probe has an answer or is repeated.
The first chunks hold few entries, and arrive with the state that tells whether there is a seal. So a federation without seals loses no time.
A version that also held back those first chunks failed the same test of a narrow link, with the same 5.2 s.

**Cost.** Such a server starts one round trip later if it then needs no snapshot. Silent peers can delay it once by 4 request timeouts.

**Test.** `snapshots::an_empty_server_waits_for_a_late_offer_of_a_snapshot_but_not_for_a_missing_one`.
