# seed-13: the checker missed a day that starts in a resume

Fixed, in the simulator. Found by seed 7100100, which a model ran: "day 5 lasted 1.31 s for server 2; expected at least 3 s".

**Cause.** The checker noted a day's start at a report of an executed or served commit. The replay of a resume reports neither, so a day that it starts was noted at the next commit, seconds after the servers had started with that log.

**Fix.** The checker also notes the day of the log with which an honest server starts. That is when the server's clock starts on that day. The previous day ends earlier by the same time, so its check is stricter.

**Test.** `seeds::a_day_that_starts_in_a_resume_counts_from_the_first_start_with_that_log` runs that seed.
