# client-03: a liar with two URLs proves an expiry in Rust (partly open)

Found by an independent test of the clients, by a model. The outcome was `Expired` for a saved
event, and no honest server was asked.

**Cause.** The client trusted the `server_index` of the status, and stopped at `f + 1` indexes.

**Fix.** A witness needs an index in the committee and a certificate that reaches the expiry
position. All other listed servers are then asked, and have one attempt timeout to send a receipt.

**Open.** Replies are not authenticated. If a liar is listed under `f + 1` URLs, the log has passed
the expiry position and no honest server answers in that time, the outcome is still `Expired`.

**Test.** In `api_cluster/client_faults.rs`:
`expiry_needs_a_certificate_valid_server_indexes_and_no_receipt`, and the expected failure
`liar_with_two_urls_cannot_prove_an_expiry_without_an_honest_reply`. The case that showed the bug
holds.

**Cost.** An expired event goes to every listed server.
