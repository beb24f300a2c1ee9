# fixtest20-02: `submit` spent a third of its timeout before the first extension

**Found by** an independent test of the clients, by a model. With a round trip of 11 s, `submit --key --genesis --timeout-seconds 30` gave exit code 4.
It was a regression from [fixtest15-04](fixtest15-04-resubmission-reply-timeout.md).

**Cause.** The first requests timed out after a third of `--timeout-seconds` instead of 5 s.

**Fix.** That longer reply timeout applies only with `--event` and `--genesis`, where no request can extend it.

**Test.** `client_faults::a_long_submit_timeout_does_not_delay_the_first_extension`.

**Rerun.** Saved after 27 s, in 2 of 2 runs.

**Cost.** A round trip between 5 s and that longer timeout again loses the first 5 s.
