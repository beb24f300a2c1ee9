# api/01: unread HTTP/2 bodies exhausted the memory

**Found by** an independent test of the API, by a model.

**Symptom.** 16 connections that sent bodies with their long polls took 4 GiB.

**Cause.** The handler kept a body that it never read, so `h2` queued its frames, each of which kept a whole read buffer.

**Fix.** A body is dropped at once unless the request is a submission, and then as soon as it has been read. The same mistake had two more forms. The
target is now copied out of its read buffer, and the authority is dropped. All connections together read at most 64 MiB before their requests run and
charge it.

**Tests.** `isolation::the_unread_body_of_an_http2_request_takes_no_memory` and `a_request_restarts_the_silence_and_reads_stop_at_the_budget`. The
case now grows from 3 to 7 MiB.

**Cost.** With 4,096 HTTP/2 connections, each reads 16 KiB in a turn of the event loop. Not measured.
