# api/08: a retried event stopped being pending after 10 minutes

**Found by** an independent test of the API, by a model.

**Symptom.** In a long outage an event got 404 only 45 s after a retry, and was saved later.

**Cause.** The retention counted from the last hand-over to consensus, which a full queue prevents.

**Fix.** It counts from the last request.

**Tests.** `each_retry_restarts_the_retention`. The case now gets 202 for both the lookup and the retry.

**Cost.** None.
