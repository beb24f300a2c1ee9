# client7-05: a halted server signed statements of absence

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** after a proven fork, the halted servers of one branch signed the absence of an event that the other had saved. `submit` reported `expired`.
- **Cause:** `/v1/proofs/absence` signed in every state.
- **Fix:** a halted server answers 503.
- **Test:** `a_storage_error_fails_the_liveness_check_and_stops_the_watchdog_notifications`. With the fix reverted, it fails with status 200 instead of 503.
- **Rerun:** after the fork, the halted servers sign nothing, and `submit` reports the event as saved.
- **Cost:** a halted server is no witness of an expiry.
- **Rerun:** `submit` returns the receipt.
