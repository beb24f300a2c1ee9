# dns-02: a name server with a closed port cost a whole timeout

- **Found by:** the test of dns-01.
- **How it showed:** the first dial started after 5.0 s. `getent` asks the second name server at once.
- **Cause:** the UDP sockets of `hickory-resolver` are not connected, so the kernel reports no ICMP error to them. Its `poll_recv_from` would not wake for one either.
- **Fix:** `dns_socket.rs` gives the resolver connected sockets, which wait with Tokio's `recv_from`.
- **Not used:** concurrent queries to all name servers, which would ignore their order and exceed the sockets that a lookup may use.
- **Test:** `a_name_server_with_a_closed_port_is_skipped_at_once`.
- **Cost:** 70 lines. `async-trait`, which the resolver needs anyway, is now a direct dependency.
