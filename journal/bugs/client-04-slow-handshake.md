# client-04: Rust never connects over a slow TLS handshake

Found by an independent test of the clients, by a model. With a round trip of 1.1 s, every `https`
connection timed out.

**Cause.** 2 s covered DNS, TCP and TLS together.

**Fix.** An `https` URL gets `connect_timeout` for each of five round trips, in addition to the
reply timeout. The defaults suit round trips of up to 2 s. Slower links need a `TransportConfig`,
which the commands do not offer. That remains open, and
`a_command_waits_for_a_slow_link_as_long_as_its_timeout_allows` is expected to fail.

**Test.** In `api_cluster/client_faults.rs`:
`tls_handshake_gets_the_connect_timeout_for_each_round_trip`. The case that showed the bug holds.

**Cost.** A request to a frozen `https` server takes up to 10 s longer to fail.
