# clients/08: `submit` reports `expired` on the word of one server

Found by an independent test of the clients, by a model. A saved event got the same code as a proven
expiry.

**Cause.** The command printed the code of the last refusal.

**Fix.** An unconfirmed expiry has the code `unavailable`. A proven one keeps `expired` and exit
code 3.

**Test.** In `api_cluster/client_faults.rs`:
`expiry_needs_valid_statements_of_distinct_servers`. The case that showed the bug
holds.

**Cost.** None.
