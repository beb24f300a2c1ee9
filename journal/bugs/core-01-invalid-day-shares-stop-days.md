# core-01: a repaired server's day shares stayed ignored

**Found by** an independent test of the peer protocol, by a model.

**Symptom.** One of four servers sent invalid day shares and was repaired. After another one crashed, no day ended.

**Cause.** The senders of invalid shares were carried into every later day. A collector also kept only the first share of each sender, and did not
request a rejected one again.

**Fix.** The set is reset at each retry and each new day. A rejected share is removed, so it is requested again and leaves `share_count`. A later share
replaces a stored one. [core-02](core-02-invalid-coin-shares-stop-commits.md) has the same fix for coins and checkpoints.

**Tests.** `an_invalid_share_has_no_effect_on_the_next_day` and `a_valid_share_replaces_an_invalid_one_at_the_next_retry`. In the case days now end
with 1 of 4 and with 2 of 7 servers down (one run each).

**Cost.** Each liar can cause one failed aggregation for each day and each retry. Retries back off from 1 s to 32 s, and a share that is repaired
within its day waits for the next retry. Not measured. No change of format or protocol.
