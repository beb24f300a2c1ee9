# history/02: a restart renewed every account's burst

**Found by** an independent check of clients' histories, by a model.

**Symptom.** A rolling restart of four servers gave an exhausted account 4 MiB more. A pause of 6 s had the same effect.

**Cause.** The buckets started full, and blocks counted only while the server was `current`.

**Fix.** A process assumes at its start that every burst is used up, as far as the log's size allows, except for one event. Blocks of a later catch-up
count from the last time at which the server was `current`. What the log shows of an account also shortens the burst of local admissions, and its
excess is no longer capped at 256 MiB.

**Rejected.** Reading the log's tail: entries have no time, and 262 s are 1.8 GB at the peak.

**Tests.** `a_restart_renews_no_burst`, `a_sample_after_a_restart_costs_only_its_own_size` and
`entries_of_a_catch_up_count_with_the_refill_of_the_absence`. In the case each restart now admits one event instead of 64.

**Cost.** For 262 s after a start, an account's burst on that server is smaller. An excess beyond the burst is still forgotten, so the account resumes
at its rate there.
