# scale/01: replies with checkpoint shares starved the requests for batches

**Found by** an independent test of scale, by a model. `f` servers returned as `f` others stopped, on links of 5 to 20 Mbit/s, and nothing was saved in 200 s.

**Cause.** A peer's requests were answered strictly by class, and an overflow dropped the least urgent. A returning server asked for a certificate in every
stall timeout. Each reply held up to `gc_depth` shares, charged 2 KiB each, which exceeded its share of the uplink. It never got the batches that would have ended the requests.

**Fix.** `RequestQueue` gives a class a turn once it has waited behind 64 KiB of other replies and three times its own last reply. An overflow drops from the longest class.
A peer has one request for a certificate queued. Its reply holds the shares at distances 1, 2, 4 and so on, so at most 6 instead of 40.

**Rejected.** An age limit in time turns a long queue into round-robin, which gives large spare batches most of a share. One message for all shares would change the protocol.

**Tests.** `every_class_gets_turns_beside_endless_repair_requests_and_at_most_a_quarter_of_the_share`, `only_the_newest_certificate_request_of_a_peer_is_answered` and
`a_request_gets_few_shares_however_many_commits_are_uncertified`. With the fix reverted, 15 more of the first 140 sustained seeds of 4 servers fail; 9, 13 and 19 are the first.

**Rerun.** The case holds (31 servers, one run): the longest times without a saved event were 2.5, 2.6 and 0.1 s.

**Changed test.** `a_long_download_replaces_the_batches_and_ends_with_the_live_dag` took round 200 for the first proposal after the download. The server now proposed from round 195, so six
live rounds counted as part of the download. The test now waits for the first proposal, with the same limits.

**Cost.** Each less urgent class can take up to a quarter of a requester's share from repair. A stall of certification may take several requests to clear. No format or message changes.
