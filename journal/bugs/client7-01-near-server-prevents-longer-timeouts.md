# client7-01: a near server keeps commands from using distant ones

**Closed** by the [failover policy](../client-failover.md), which replaced the mechanisms and tests described below.

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** beside a near server in `no_quorum`, `submit --timeout-seconds 60` failed with two `current` servers whose round trip was 6 or 11 s. After a near server crashed, `tail` never connected to names whose lookups took 3 s.
- **Cause:** as in [client-04](client-04-slow-handshake.md), the timeouts grow only if no server replies at the start. In `submit` it was a regression from [fixtest20-02](fixtest20-02-late-timeout-extension.md).
- **Failed attempt:** with `9852108`, `submit` started with a reply timeout of up to 20 s. That saved all four `submit` cases, but caused [fixtest28-01](fixtest28-01-frozen-server-consumes-timeout.md), and is undone.
- **Not tried:** repeating the requests to failed servers while another request is pending.
- **Expected failure:** `a_long_submit_timeout_admits_a_distant_server_beside_a_near_one_without_quorum`.
