# client-16: nobody noticed a rollback that voided a key rotation

- **Found by:** an independent test by a model.
- **How it showed:** a mirror stayed `current` with the void log, and feeds retried for ever.
- **Cause:** the new epoch's certificates name the earlier members, so they looked like those of retired keys.
- **Fix:** `ConfigurationChain::find_rollback`. If `f + 1` of the newest keys have signed the later epoch, clients and mirrors remove the void transitions, and the usual checks find the rollback. With fewer they stop once `f + 1` servers, or most upstreams, show that epoch. See [client-answers.md](../client-answers.md).
- **Test:** `a_feed_reports_a_rollback_that_voids_a_change_of_keys` in `client_answers`, and the same in `chains.test.ts`. Also `a_server_with_a_void_chain_neither_misleads_nor_stops_a_new_client` and `a_mirror_halts_after_a_rollback_of_a_key_rotation_and_starts_anew_without_its_data`.
- **Cost:** if the void changes replaced most signers, one listed server that replays them stops a new client. It then gives no answer, and never a wrong one.
