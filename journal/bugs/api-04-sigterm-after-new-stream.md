# api/04: SIGTERM after a new stream aborted the server

**Found by** an independent test of the API, by a model.

**Symptom.** A panic of an `api-stream` thread in 7 of 12 stops.

**Cause.** The static runtime of streams outlived the API's runtime, whose timers a moved connection still polled.

**Fix.** `run_server` owns the runtime of streams, and waits for its end before it stops the other.

**Tests.** `isolation::the_threads_of_streams_exist_from_the_start_and_stop_without_a_panic`. The case now exits with 0 in 12 of 12 stops.

**Cost.** None.
