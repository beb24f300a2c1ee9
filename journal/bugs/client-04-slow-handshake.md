# client-04: Rust never connects over a slow TLS handshake

**Closed** by the [failover policy](../client-failover.md), which replaced the mechanisms and tests described below.

Found by an independent test of the clients, by a model. With a round trip of 1.1 s, every `https`
connection timed out.

**Cause.** 2 s covered DNS, TCP and TLS together.

**Fix.** An `https` URL gets `connect_timeout` for each of five round trips, in addition to the
reply timeout. The defaults suit round trips of up to 2 s. If the first requests of a command time out, it repeats them with timeouts four times as long:
`submit` until `--timeout-seconds`, and the others once.

`sign`, `status` and `tail` must fail when no server answers, so their documented limits are 8 s for a connection and 20 s for a reply.

Any failure of a request after the connect timeout extends them, except `unavailable`, because a liar's late error hid the timeouts of
the other servers: `a_late_error_of_a_liar_does_not_prevent_longer_timeouts`.

**Open.** A liar that sends a checkpoint in time, or a late `unavailable`, still prevents the extension for the honest servers.
A fix needs a timeout for each server in the library, and was not tried. `a_fast_reply_of_a_liar_does_not_prevent_longer_timeouts` is expected to fail.

**Tests.** In `api_cluster/client_faults.rs`: `tls_handshake_gets_the_connect_timeout_for_each_round_trip`,
`a_command_waits_for_a_slow_link_as_long_as_its_timeout_allows` and `sign_status_and_tail_extend_their_timeouts_for_a_round_trip_of_six_seconds`.

**Cost.** A request to a frozen `https` server takes up to 10 s longer to fail. If all listed servers are frozen, `sign`, `status` and `tail`
fail after five times as long: 25 s over `http`, and 75 s over `https`.
