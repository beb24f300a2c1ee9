# api/07: pipelined requests held the API's thread

**Found by** an independent test of the API, by a model.

**Symptom.** Beside 3,000 connections with 500 requests in flight each, a submission took 38 s.

**Cause.** A connection answered up to 128 buffered requests in each turn of the event loop.

**Fix.** It yields after each reply.

**Tests.** `isolation::a_connection_that_pipelines_gets_one_request_in_each_turn`. In the case the submission takes 0.8 s.

**Cost.** One more poll for each HTTP/1 request. Not measured.
