# client-05: a forged receipt displays as valid

Found by an independent test of the clients, by a model. A field name with escape sequences replaced
the error of `verify` on a terminal.

**Cause.** `report_error` printed the text of the parser unchanged.

**Fix.** Errors are escaped and their further lines are indented. `verify` also escapes line breaks.

**Test.** In `api_cluster/client_faults.rs`:
`commands_escape_untrusted_text_and_keep_their_exit_codes_and_timeout`. The case that showed the bug
holds.

**Cost.** None.
