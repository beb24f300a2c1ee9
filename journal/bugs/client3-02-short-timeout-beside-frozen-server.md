# client3-02: one frozen server failed every `submit` with a timeout of 3 s or less

Found by an independent test of the clients, by a model. It was a regression from client2-01.

**Cause.** The waits for other servers' checkpoints and for the first server's genesis were 3 s, whatever the timeout.

**Fix.** Each is at most a third of the timeout, as the delay before a submission goes to further servers is.

**Test.** `client_faults::position_leaves_most_of_a_short_submit_timeout_beside_a_frozen_server`.

**Rerun.** Timeouts of 2, 3 and 4 s save the event. **Cost.** With a short timeout, a slow honest server has less time to outbid a liar's old certificate.
