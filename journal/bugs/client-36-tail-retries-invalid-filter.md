# client-36: `tail` retried an oversized prefix for ever

- **Found by:** an independent test by a model.
- **How it showed:** `--body-prefix` with 257 bytes gave one warning, and no exit.
- **Cause:** the command did not check the limit, and retries every error of a server.
- **Fix:** the parser checks it, and exits with 2.
- **Test:** `commands_report_invalid_input_as_such_and_not_as_a_refusal_or_an_outage`.
- **Cost:** none.
