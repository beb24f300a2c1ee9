# api/13: an incomplete HTTP/2 header block outlives the header timeout

**Found by** an independent test of the API, by a model.

**Symptom.** A connection that stops inside a header block closes after 165 s of silence, not 15 s.

**Cause.** `hyper` reports a request only once its headers are complete, so the connection has only the timeouts of an idle one: 90 s until GOAWAY,
and 75 s after it.

**Fix.** The socket follows the frame boundaries, and fails once a header block has waited 15 s for input. A later test, by a model, found that
the first 8 bytes of its frame still escaped that. An incomplete frame header now counts too.

**Tests.** `only_a_pause_inside_a_header_block_or_a_frame_header_expires` checks the time, and `an_incomplete_http2_header_block_is_closed_after_the_header_timeout` a real process.

**Second reading**, by another model. The fix had raised that test's limit from 16 s to 45 s, which was less strict. The limit is now 1 s after the
15 s timeout of an HTTP/1 connection to the same process.

**Cost.** Not measured.
