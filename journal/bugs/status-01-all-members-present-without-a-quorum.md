# status-01: all members were present without a quorum

Fixed. An independent test by a model found it on the dashboard.

**How it showed.** With too few servers running, the status, the metric `fault_margin` and the dashboard said that all members were present, and that `f` more might fail.

**Cause.** They showed the observations that decide votes on removals. Those deliberately grow only while the server is `current`, and start empty.

**Fix.** The status also counts the members that have no link, at the time of the request. On a `current` server, one whose vertices still arrive through peers is present. While a server catches up or is halted, both counts are `null`.
The observations and the votes are unchanged.

**Test.** `unknown_state::a_server_without_a_quorum_counts_the_members_that_it_lacks`.

**Cost.** A crashed member lowers `fault_margin` after at most 2 s instead of 5.
