# client-03: a liar with two URLs proved an expiry in Rust

Found by an independent test of the clients, by a model. The outcome was `Expired` for a saved
event, and no honest server was asked.

**Cause.** The client trusted the `server_index` of the status, and stopped at `f + 1` indexes.

**Fix.** A witness is a signature. After `expired`, the client requests a [statement of absence](../../docs/formats.md#statement-of-absence),
and needs those of `f + 1` distinct signers that reach the expiry position. The message has its own tag and names the federation, so it is valid as nothing else.
A request costs the server at most 64 index lookups and one Ed25519 signature. It runs on the two low-priority threads of point reads, whose fair queue charges each lookup.

**Failed attempt.** A certificate, and a request to every other listed server, still gave `Expired` while no honest server replied.

**Tests.** In `api_cluster/client_faults.rs`: `liar_with_two_urls_cannot_prove_an_expiry_without_an_honest_reply`,
`expiry_needs_valid_statements_of_distinct_servers`, `a_server_signs_the_absence_only_of_events_that_its_log_lacks` and
`a_full_request_expires_beside_a_faulty_server_in_any_order`.

**Cost.** One new path in the API, and one request to each witness for every 64 expired events. Servers of 0.2.0 sign no statement,
so with them a new client reports `Refused` instead of `Expired`.
