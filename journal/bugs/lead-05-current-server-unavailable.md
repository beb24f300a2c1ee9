# lead-05: a healthy `current` server refused an event as `unavailable`

- **Found by:** two independent tests under random faults, by models. Each saw it once, within 30 ms of the request. Their load had expiries at the end of the replay window.
- **How it showed:** in 25 replies beside 1,886 `expiry_too_far`, for an expiry just beyond the limit while the log grew. None of the documented causes of `unavailable` held. The two original records lack the expiry, so their cause is inferred.
- **Cause:** the first fix of [client6-04](client6-04-refusal-false-at-its-label.md) gave that code to an expiry that became valid between its check and the reply.
- **Fix:** that fix is reverted. The reply stays `expiry_too_far`, and has the label of the request's arrival, at which it is true. In a bulk reply, the headers and the first frame have that label.
- **Test:** `retries::an_expiry_is_too_far_at_the_position_of_its_refusal` also rejects this reply, and failed in 4 of 4 runs before the fix. It replaces the unit test of the reverted behaviour.
- **Rerun:** none beside 1,822 `expiry_too_far`.
- **Left as it is:** a `current` server still answers `unavailable` for the documented causes, such as an exclusion.
- **Cost:** each submission captures one more snapshot of the label. Not measured.
