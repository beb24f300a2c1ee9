# client-33, ops-35: a lagging server called a saved receipt `outdated` or invalid

Independent tests by models found both.

**How it showed.** After a change of members or keys, `rampart present` exited with 3 for a receipt from before it, and with 1 for one from after it, where the manual says 4.

**Cause.** Every outcome but `consistent` became `outdated` for retired keys, and unknown members were an error.

**Fix.** A certificate of retired keys beyond the log is `pending`, and still has no effect. So is one of unknown members while the server is not `current`. A `current` server waits up to 5 s for either state to change.

**After a rollback to before a change of keys,** no server can verify a later receipt, because a receipt carries no chain. Whoever can verify it has the chain, and the old keys have signed its first lost element, which is evidence by itself.
`present` sent the highest certificate first, and stopped at its refusal. It now goes on, so the receipt with its chain stops or halts the federation, and the refusal of a receipt alone asks for the chain.
Rejected on paper: accepting a certificate of unknown keys, with which anyone could stop commits.

**Tests.** In `member_changes::evidence`: `a_lagging_server_calls_a_receipt_of_other_keys_pending`, `a_receipt_with_its_chain_proves_a_rollback_to_before_a_rotation`.

**Cost.** The refusal of another federation's certificate can take 5 s.
