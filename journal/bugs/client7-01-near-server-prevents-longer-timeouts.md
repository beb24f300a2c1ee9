# client7-01: a near server keeps commands from using distant ones (partly open)

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** beside a near server in `no_quorum`, `submit --timeout-seconds 60` failed with two `current` servers whose round trip was 6 or 11 s. After a near server crashed, `tail` never connected to names whose lookups took 3 s.
- **Cause:** as in [client-04](client-04-slow-handshake.md), the timeouts grow only if no server replies at the start. In `submit` it was a regression from [fixtest20-02](fixtest20-02-late-timeout-extension.md).
- **Fix:** `submit` starts with a reply timeout of half of what `--timeout-seconds` leaves after 5 s, from 5 to 20 s. Below that limit, it admits every round trip for which an extension after 5 s sufficed.
- **Tests:** `a_long_submit_timeout_admits_a_distant_server_beside_a_near_one_without_quorum` and `the_initial_reply_timeout_admits_two_round_trips_and_keeps_the_default`.
- **Rerun:** saved after 11 to 14 s in all four `submit` cases.
- **Cost:** with a larger `--timeout-seconds`, a frozen server and no `current` one, signing waits up to 40 s instead of 10. At least 5 s remain for the submission.
- **Open:** the mechanism remains in the other commands, and beyond the initial timeouts of `submit`. No fix was tried. `a_fast_reply_of_a_liar_does_not_prevent_longer_timeouts` is expected to fail.
