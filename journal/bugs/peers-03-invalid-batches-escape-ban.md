# peers/03: invalid batches escaped the ban if their round was pruned during the job

**Found by** an independent test with a mock peer, by a model. One member had up to 70 maximum batches of invalid events verified before its ban, and commits took 2 to 6 s.

**Cause.** The ban looked the authors up in the batch store when the job ended. The job was also slow, because it isolated every invalid event.

**Fix.** The authors are recorded when the job starts. A job verifies 2,048 events at a time, and skips the rest of a payload that has an invalid one.

**Tests.** `an_invalid_batch_earns_a_ban_although_its_round_is_pruned_during_the_job` and `a_job_of_several_chunks_rejects_exactly_the_payloads_with_an_invalid_event`.

**Rerun.** The case holds (one run, on busy cores): the first ban came after 4 invalid batches, and the median latency was 0.15 s.

**Cost.** One map entry for each batch in a running job. Not measured.
