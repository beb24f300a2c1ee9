# client6-04: `expiry_too_far` for an expiry that was valid at the reply's label

- **Found by:** an independent test of the API and the clients, by a model.
- **How it showed:** in 17 of 2,073 refusals of an expiry just beyond the limit, while the log grew.
- **Cause:** the check used the position at the request's arrival, and the label a later one. The fix of [U7](U7-reply-mixes-two-snapshots.md) compared only the states.
- **Fix:** the reply repeats the check at its own label, in JSON and in bulk. An expiry that has become valid gets `unavailable`, which clients retry.
- **Test:** `an_expiry_that_is_valid_at_the_label_is_not_called_too_far`, and on a real server `retries::an_expiry_is_too_far_at_the_position_of_its_refusal`. The original script now gives 0 of 2,025.
- **Left as it is:** a downloading server can answer 503 for an event that its log reaches between the check and the reply. It lacked the event during the request, and 503 says nothing about an outcome.
- **Cost:** 8 bytes for each event of an open bulk request.
