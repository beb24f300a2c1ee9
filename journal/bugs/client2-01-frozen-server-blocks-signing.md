# client2-01: one frozen `https` server made every `submit --key` fail

Found by an independent test of the clients, by a model. It was a regression from the fixes of clients/15, clients/20 and client-04 together.

**Cause.** With fewer than `f + 1` replies of `current` servers, signing waited for every listed server's timeout. That was 15 s for `https`, the whole timeout of `submit`. The request for the genesis waited as long for the first server.

**Fix.** The other servers get 3 s after the first `current` reply. One that misses this is asked, but not waited for, during the next 30 s. The genesis comes from any server after 3 s.

**Test.** `client_faults::position_waits_only_once_for_a_frozen_server_and_not_less_for_a_paused_one`.

**Rerun.** All five variants save the event, in 3.0 to 4.1 s. Release 0.2.0 takes 1.1 to 6.1 s.

**Cost.** If every honest listed server is over 3 s slower than a liar, the liar's old certificate can give an expired event. The outcome is then `Expired` or `Refused`, never a wrong receipt.
