# client2-06: `tail` exited if its server restarted before it was `current`

- **Found by:** an independent test of the clients, by a model. It was a regression from the fix of client-01.
- **Cause:** the wait for a `current` server retried only the code `unavailable`.
- **Fix:** only the first request can fail `tail`. One loop retries all later ones.
- **Test:** `client_faults::tail_retries_while_it_waits_for_current_and_submit_keeps_ignoring_a_signal`.
- **Cost:** one more request to each server at the start.
