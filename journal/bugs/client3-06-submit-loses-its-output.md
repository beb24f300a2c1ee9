# client3-06: `submit` lost its outcome when standard output failed

Found by an independent test of the clients, by a model. Ctrl-C on `rampart submit ... | jq` gave exit code 1, without the event, which was then saved.

**Cause.** The write error replaced the outcome.

**Fix.** The exit code is 4, and the signed event goes to standard error. Its retry gives the receipt.

**Test.** `client_faults::commands_escape_untrusted_text_and_keep_their_exit_codes_and_timeout`.

**Cost.** None.
