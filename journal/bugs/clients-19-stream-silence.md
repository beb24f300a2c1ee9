# clients/19: a stream's silence is no error for a reader that cancels

Found by an independent test of the clients, by a model. A reader that cancelled every 3 s never saw
the timeout.

**Cause.** Each call started a new timer.

**Fix.** `MessageStream` keeps the deadline until a message or an error.

**Test.** In `api_cluster/client_faults.rs`:
`silence_of_a_stream_is_an_error_for_a_reader_that_cancels`. The case that showed the bug holds.

**Cost.** None.
