# X6: three tests lost their exact limits

Two are restored, and one is open. Found by a model's reading of the commits since `920c0be`.

**Cause.** `16dc92f` loosened two tests that failed at random. `e92c292` halved the timeout of urgent batches on purpose.

**Test.** `one_account_adds_one_rate…` waits 10 s again, and its last event is not sampled; its flood is still unseeded.
`network::tests::exactly_the_requests_before_an_overflow_are_answered` checks the exact answers, and holds the first turn open so that there is no race.
`availability::a_backlog_of_urgent_batches_is_requested_twice_in_6_seconds` has the original count of 24, and is expected to fail with 47.

**Failed attempt.** A timeout of the whole backlog, in place of half, gives exactly 24 requests, and the tests of floods and partial batches pass. It was not kept, because a holder that ignores
requests then delays commits for longer. With `batch-for-quorum,exceed-limits,ignore-requests` in the model, the p99 rose from 2.29, 2.30 and 2.28 s to 2.62, 2.59 and 2.33 s
on 31 servers (three seeds), and from 2.08 to 2.28 s on 100 (one seed). At 400 servers, which were not measured again, `batch-for-quorum,delay-acks` already misses the promise of 5 s. No promise limits this count.
