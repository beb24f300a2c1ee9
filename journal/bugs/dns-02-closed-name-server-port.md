# dns-02: a name server with a closed port costs a whole timeout

- **Found by:** the test of dns-01.
- **How it shows:** the first dial starts after 5.0 s. `getent` asks the second name server at once.
- **Likely cause:** `hickory-resolver` does not get the ICMP error of its UDP socket.
- **Not used:** concurrent queries to all name servers, which would ignore their order and exceed the sockets that a lookup may use.
- **Test:** `a_name_server_with_a_closed_port_is_skipped_at_once`, an expected failure.
