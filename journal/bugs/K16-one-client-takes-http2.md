# K16: one client takes all HTTP/2 connections (partly open)

**Found by** the project's own journal.

**Symptom.** 4,096 connections with three bytes each denied HTTP/2 to others. Eight with many streams got any other connection closed at its 17th.

**Cause.** Both limits refused the newcomer.

**Fix.** A connection counts only after its whole preface. A new one replaces the longest idle one. The limit on streams closes the connection with
the most.

**Open.** 4,096 connections that each keep a request open. They are exactly what 4,096 followers look like, so any rule that closes one closes honest
followers at the same load. HTTP/1.1 is unaffected, and the nginx site limits each address.

**Tests.** `a_new_connection_replaces_an_idle_one` and `the_limit_on_streams_closes_the_connection_with_the_most`. The case holds.
`long_polls_leave_a_connection_for_another_client` is expected to fail.

**Cost.** Not measured.
