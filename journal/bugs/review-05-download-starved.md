# review/05: replies with checkpoint shares starved a download

**Found by** an independent review with random settings for each server, by a model. On slow uplinks, a quorum needed a trailing server, whose requests for entries all timed out.

**Cause, fix, tests and cost** are those of [scale/01](scale-01-repair-requests-starve-batches.md); here the starved class was History.

**Rerun.** On one core, the case failed in 5 of 5 runs before the fix, and held in 5 of 5 after it.
