# fixtest12-01: one failed witness request gave `Refused` for an expired event

- **Found by:** an independent test of the fix of [client4-03](client4-03-stale-expiry-witness.md), by a model. By reading, the bug predates that fix.
- **How it showed:** a Rust client listed two servers of four, and a proxy reset every tenth `GET /v1/status` of one. `submit_bulk` gave `Refused` with the code `Expired` for 51 of 453 expired events, and for none without resets. No such event was in the log.
- **Cause:** a transport error counted as a missing proof, and the server was not asked again.
- **Fix:** a server's `expired` is final only with a valid [statement of absence](client-03-one-server-proves-expiry.md). Otherwise the next pass asks it again.
- **Test:** `client_faults::expiry_is_proven_after_one_failed_request_for_a_statement`. The original script was not kept, and was not rerun.
- **Cost:** an unproven expiry takes `max_refused_pass_count` passes before it gives `Refused`.
