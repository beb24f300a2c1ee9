# client7-06: a Rust stream times out although its server is not silent (open)

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** the read of a 16 kB entry failed at 5 kB/s, or 6 s after a cancelled read. The next read returned the entry.
- **Cause:** the deadline covers a whole message, and includes time without a reader.
- **Open:** no fix was tried.
- **Expected failure:** `client_faults::a_stream_does_not_time_out_while_bytes_arrive`.
