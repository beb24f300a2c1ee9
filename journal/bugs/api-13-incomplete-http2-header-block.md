# api/13: an incomplete HTTP/2 header block outlives the header timeout (open)

**Found by** an independent test of the API, by a model.

**Symptom.** A connection that stops inside a header block closes after 165 s of silence, not 15 s.

**Cause.** `hyper` reports a request only once its headers are complete, so the connection has only the timeouts of an idle one: 90 s until GOAWAY,
and 75 s after it.

**Fix.** None. The connection counts as idle, so a new one replaces it at the connection limit.

**Tests.** `an_incomplete_http2_header_block_is_closed_after_the_header_timeout` is expected to fail. It waits 16 s on a real process, because no
unit test can build the state that a connection needs.

**Cost.** None.
