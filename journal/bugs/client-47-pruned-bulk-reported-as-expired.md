# client-47: `submit_bulk` reported saved, pruned events as expired

- **Found by:** a model that read the Rust client.
- **Symptom:** the retry of a bulk on pruning servers gave `Expired` for a saved event, which would then be signed anew.
- **Cause:** the search of the log stopped at the first event's receipt, and all other events with that expiry position were declared expired. The test had only the order in which the first event is found last.
- **Fix:** the search ends early only when all events with that expiry position have receipts.
- **Test:** `the_retry_of_a_pruned_event_finds_its_outcome_in_the_log`, now with three orders.
- **Cost:** none.
