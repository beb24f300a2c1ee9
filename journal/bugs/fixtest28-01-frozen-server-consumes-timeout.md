# fixtest28-01: one frozen server consumed a larger `--timeout-seconds` of `submit`

- **Found by:** an independent test of the fix of client7-01, by a model.
- **How it showed:** beside a frozen server, `submit` failed although the other listed one returned 15 s before its timeout.
- **Cause:** `9852108` raised the first reply timeout. Without a `current` reply, signing waits that long before it asks again.
- **Fix:** that change of `submit` is undone, because this bug needs no slow link.
- **Test:** `a_long_submit_timeout_does_not_delay_the_first_extension`, restored unchanged.
- **Cost:** client7-01 is open again.
- **Rerun:** all six submissions beside a returning server are saved.
