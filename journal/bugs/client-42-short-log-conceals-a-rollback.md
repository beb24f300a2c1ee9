# client-42: one liar concealed a rollback from filtered reads

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** a read with a void cursor stayed complete, and missed the new entries.
- **Cause:** only the reply with entries is compared with the cursor. A reply without a certificate, or with the epoch's first one, counted as lag, and the honest witness agreed that nothing follows `from`.
- **Fix:** once a later epoch than the cursor's is known, a reply with entries counts only if its log reaches the cursor. Another server then proves the rollback or the continuity.
- **Test:** `a_log_that_is_too_short_for_the_cursor_does_not_conceal_a_rollback` in `client_answers`, and its twin in TypeScript.
- **Cost:** none.
