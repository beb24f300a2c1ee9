# api/09: streams sent no heartbeat while they waited for a read

**Found by** an independent test of the API, by a model.

**Symptom.** 1,000 streams of history were silent for up to 16 s.

**Cause.** The read of a chunk was awaited without the heartbeat's deadline.

**Fix.** A heartbeat interrupts the wait. The read continues in a task of its own, because other streams may wait for its chunk while this one's write
is blocked.

**Tests.** `a_slow_read_yields_to_each_heartbeat_and_continues_meanwhile`. In the case the longest silence is 1.0 s.

**Cost.** One allocation for each read of a stream. Not measured.
