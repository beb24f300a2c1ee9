# K16: one client takes all HTTP/2 connections

**Found by** the project's own journal.

**Symptom.** 4,096 connections with three bytes each denied HTTP/2 to others. Eight with many streams got any other connection closed at its 17th.

**Cause.** Both limits refused the newcomer.

**Fix.** A connection counts only after its whole preface. A new one replaces the longest idle one. The limit on streams closes the connection with
the most.

Connections with open requests still took all 4,096. Other clients now get 256 more, as in [K17](K17-one-client-fills-its-class.md).

**Tests.** `a_new_connection_replaces_an_idle_one`, `the_limit_on_streams_closes_the_connection_with_the_most` and
`long_polls_leave_a_connection_for_another_client`.

**Cost.** That of K17.
