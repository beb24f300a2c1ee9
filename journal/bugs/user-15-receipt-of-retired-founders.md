# user-15: `submit` accepted a receipt of retired founders

- **Found by:** an independent test by a model.
- **How it showed:** three replaced founders ran again from snapshots. `submit` exited with 0, and the log lacked the event.
- **Cause:** the clients accepted any certificate that was valid at its position. Their first poll also ended at `f + 1` replies, which retired servers can supply.
- **Fix:** online, a certificate counts only if it names the newest known members, or is the handover to them while the log has not grown. The first poll waits for all listed servers. See [client-answers.md](../client-answers.md).
- **Test:** `one_slow_member_outdates_any_number_of_retired_founders` in `client_answers`, and the same in `chains.test.ts`. `a_handover_counts_only_until_the_new_members_have_extended_the_log`.
- **Cost:** a silent server delays a new client by 3 s, and a dead one by 0.25 s. A server that lags behind a change of members cannot serve a client that knows of it.
- **Reproduction:** restored founders now learn at once that they are removed, so the script's set-up fails. A copy runs 0.4.0 servers with the new `submit`. It passes, also with three founders and one member listed.
