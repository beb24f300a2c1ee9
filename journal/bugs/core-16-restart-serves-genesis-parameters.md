# core-16, history-14, journal-08: replies had parameters and members of another position

Fixed. Independent tests by models found all three.

**How they showed.** For 0.2 to 0.7 s after a restart, account ages and size limits followed the genesis, also on a `current` mirror (core-16), and `membership` in the status had zeros (journal-08).
After a change, `/v1/members` had the next configuration under a label before its start (history-14).

**Cause.** The API had one control state, which the ledger published apart from the blocks. It began as the genesis, and later ran ahead of the fsync.

**Fix.** A served block carries the control state at its end, so a reply takes the label and the state from one snapshot. Until a start has restored the state, the parameters are `None` and the server is not `current`.
Requests that need them wait, at most until 2 s after the start, and then get 503 `unavailable`. Retries of saved events and entries with a body need none. A ledger that halts still reads and publishes the state.
Only the status falls back, to the newest verified configuration, because released clients cannot decode `null` there.

A second test by a model then found `configuration_number` 0 until the DAG had started (fix-41), and a member with rotated keys logged `joining`. Both now follow the control state too. A restart shows that only in a race, so `a_member_without_a_dag_reports_the_configuration_of_its_log` holds the server in that state with `resume follow`. It fails without the fix.

**Tests.** `member_changes::unknown_state`.

**Cost.** The first such reply after a start comes up to 0.7 s later. On a server whose last entries are damaged, accounts and stubs get 503 until the repair.
