# fixtest15-04: `submit --event --genesis` ignored `--timeout-seconds` for its replies

**Found by** an independent test of the clients, by a model. With a round trip of 12 s and `--timeout-seconds 60`, a saved event gave exit code 4.

**Cause.** Only the requests before a submission [extend the timeouts](client-04-slow-handshake.md), and these options need none.

**Fix.** With these options, the reply timeout is a third of `--timeout-seconds`, from 5 to 20 s. That is the limit of the other commands too. The default is unchanged.

**Test.** `client_faults::a_resubmitted_event_gets_a_reply_timeout_that_follows_the_command_timeout`.

**Rerun.** Exit code 0 after 12 s.

**Cost.** With a long `--timeout-seconds`, a lost request is repeated on the same server after up to 25 s instead of 10.
