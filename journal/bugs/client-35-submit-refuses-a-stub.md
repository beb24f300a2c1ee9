# client-35: `submit --event` reported a saved stub as refused

- **Found by:** an independent test by a model.
- **How it showed:** the receipt of a rejected post, which has no body, gave exit code 3.
- **Cause:** the command counted every invalid field as a refusal.
- **Fix:** a stub is a local error with exit code 1, which names `verify`.
- **Test:** `commands_report_invalid_input_as_such_and_not_as_a_refusal_or_an_outage`.
- **Cost:** none.
