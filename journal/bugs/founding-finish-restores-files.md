# ops-09: `genesis finish` did not restore a lost `config.toml` or `accounts.bin`

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** with only `keys/operator.json` and the ceremony directory, `finish` failed, against O6. It also reported success without a lost `accounts.bin`.
- **Cause:** it read the old `config.toml`, and wrote `accounts.bin` only in its first run.
- **Fix:** it writes each of them that is missing, and an `accounts.bin` that fails its digest.
- **Test:** `finish_restores_a_home_from_the_operator_keys`.
- **Cost:** none.
