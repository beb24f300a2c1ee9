# clients/11: `submit` aborts if standard error fails

Found by an independent test of the clients, by a model. With standard error on a full disk, the
command aborted and lost the signed event. Ctrl-C lost it too.

**Cause.** `eprintln!` panics on a write error, and no signal had a handler.

**Fix.** `print_diagnostic` ignores write errors. A signal during the wait gives the unknown outcome
with the signed event.

**Test.** In `api_cluster/client_faults.rs`:
`commands_escape_untrusted_text_and_keep_their_exit_codes_and_timeout`. The case that showed the bug
holds.

**Cost.** None.
