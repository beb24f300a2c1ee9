# fixtest20-02: `submit` spent a third of its timeout before the first extension

**Found by** an independent test of the clients, by a model. With a round trip of 11 s, `submit --key --genesis --timeout-seconds 30` gave exit code 4.
It was a regression from [fixtest15-04](fixtest15-04-resubmission-reply-timeout.md).

**Cause.** The first requests timed out after a third of `--timeout-seconds` instead of 5 s.

**Fix.** The [initial reply timeout](client7-01-near-server-prevents-longer-timeouts.md) admits that round trip without an extension. A first fix, which started with 5 s, caused client7-01.

**Test.** `submit::tests::the_initial_reply_timeout_admits_two_round_trips_and_keeps_the_default`.

**Rerun.** Saved after 22 s, in 2 of 2 runs.
