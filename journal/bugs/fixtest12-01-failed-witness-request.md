# fixtest12-01: one failed witness request gives `Refused` for an expired event (open)

- **Found by:** an independent test of the fix of [client4-03](client4-03-stale-expiry-witness.md), by a model. By reading, the bug predates that fix.
- **How it showed:** a Rust client listed two servers of four, and a proxy reset every tenth `GET /v1/status` of one. `submit_bulk` gave `Refused` with the code `Expired` for 51 of 453 expired events, and for none without resets. No such event was in the log.
- **Cause:** `fetch_witness` treats a transport error as a missing proof. `handle_refusal` then adds the server to `refusing_servers`, so it is not asked again.
- **No fix was attempted.** The client could retry that server after a transport error.
- **Test:** expected to fail: `client_faults::expiry_is_proven_after_one_failed_status_request`.
