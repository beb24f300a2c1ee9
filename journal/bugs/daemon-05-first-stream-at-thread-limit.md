# daemon/05: the first stream aborted a process at its limit on threads

**Found by** an independent test of the daemon, by a model.

**Symptom.** SIGABRT at the first `GET /v1/stream`.

**Cause.** The runtime of streams was built lazily, and panics if it cannot start a thread.

**Fix.** It is built at the start.

**Tests.** `isolation::the_threads_of_streams_exist_from_the_start_and_stop_without_a_panic`. In the case the server keeps running.

**Cost.** One to four more idle threads.
