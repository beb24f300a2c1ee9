# client6-04: `expiry_too_far` for an expiry that was valid at the reply's label

- **Found by:** an independent test of the API and the clients, by a model.
- **How it showed:** in 17 of 2,073 refusals of an expiry just beyond the limit, while the log grew.
- **Cause:** the check used the position at the request's arrival, and the label a later one. The fix of [U7](U7-reply-mixes-two-snapshots.md) compared only the states.
- **Fix:** this refusal is labelled with the position at the request's arrival, in JSON and in bulk.
- **Test:** on a real server, `retries::an_expiry_is_too_far_at_the_position_of_its_refusal`. With the fix reverted, it failed in 5 of 5 runs, within 60 submissions. The original script gives 0 of 1,822.
- **Failed attempt:** a second check at the reply's label turned an expiry that had become valid into `unavailable`: [lead-05](lead-05-current-server-unavailable.md).
- **Left as it is:** a downloading server can answer 503 for an event that its log reaches between the check and the reply. It lacked the event during the request, and 503 says nothing about an outcome.
- **Cost:** each submission captures one more snapshot of the label.
