# client7-06: a Rust stream timed out although its server was not silent

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** the read of a 16 kB entry failed at 5 kB/s, or 6 s after a cancelled read. The next read returned the entry.
- **Cause:** the deadline covered a whole message, and included time without a reader.
- **Fix:** each chunk restarts the reply timeout, also one that arrived without a reader. A message that is incomplete after 12 reply timeouts is a transport error. A reader's pause counts as at most one of them.
- **Tests:** `client_faults::a_stream_does_not_time_out_while_bytes_arrive` and `a_trickled_stream_message_fails_in_bounded_time`.
- **Rerun:** all ten readers got the entry without an error.
- **Cost:** a trickling liar holds a read for up to 65 s instead of 5.
