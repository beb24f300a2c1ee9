# client7-01: a near server keeps commands from using distant ones (open)

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** beside a near server in `no_quorum`, `submit --timeout-seconds 60` failed with two `current` servers whose round trip was 6 or 11 s. After a near server crashed, `tail` never connected to names whose lookups took 3 s.
- **Cause:** as in [client-04](client-04-slow-handshake.md), the timeouts grow only if no server replies at the start. In `submit` it is a regression from [fixtest20-02](fixtest20-02-late-timeout-extension.md).
- **Open:** no fix was tried.
- **Expected failure:** `a_fast_reply_of_a_liar_does_not_prevent_longer_timeouts` shows the mechanism.
