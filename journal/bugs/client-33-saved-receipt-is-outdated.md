# client-33, ops-35: a lagging server called a saved receipt `outdated` or invalid

Fixed for lagging servers. Independent tests by models found both.

**How it showed.** After a change of members or keys, `rampart present` exited with 3 for a receipt from before it, and with 1 for one from after it, where the manual says 4.

**Cause.** Every outcome but `consistent` became `outdated` for retired keys, and unknown members were an error.

**Fix.** A certificate of retired keys beyond the log is `pending`, and still has no effect. So is one of unknown members while the server is not `current`. A `current` server waits up to 5 s for either state to change.

**Not fixed.** A federation that was rolled back to before a change of keys cannot verify a later receipt, because a receipt carries no chain. The refusal now names that possibility.

**Test.** `member_changes::evidence::a_lagging_server_calls_a_receipt_of_other_keys_pending`.

**Cost.** The refusal of another federation's certificate can take 5 s.
