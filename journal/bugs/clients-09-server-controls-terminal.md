# clients/09: a server's error message controls the terminal

Found by an independent test of the clients, by a model. Four commands wrote escape sequences from a
503 reply to standard error.

**Cause.** `ErrorCause` displayed the message unchanged.

**Fix.** `ErrorCause` escapes unprintable characters and displays at most 1,000 characters.

**Test.** In `api_cluster/client_faults.rs`:
`commands_escape_untrusted_text_and_keep_their_exit_codes_and_timeout`. The case that showed the bug
holds.

**Cost.** None.
