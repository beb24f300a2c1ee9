# history/04: one oversized forward blocked a relay's batches

**Found by** an independent check of clients' histories, by a model. After a bulk request and a stall of 1.3 s, three `current` servers with slower uplinks saved nothing.

**Cause.** The size limit of a batch grows with the time since the last proposal. A relay accepted a forward after a pause, and proposed before it was verified.
The forward then exceeded every later limit, and all events waited behind it.

**Fix.** The first forward of a batch has the limit of a re-proposal, which no earlier limit exceeds. The author bucket reaches it, because nothing else spends that bucket meanwhile.
Dropping or splitting the forward was rejected: its origin would wait for a timeout, and recognizes a forward only in one piece.

**Tests.** `a_forward_that_was_accepted_after_a_pause_is_proposed_in_short_rounds`. With the fix reverted, sustained seed 131 of 4 servers fails on a queue that never empties; it is the only one from 100 to 219.

**Rerun.** On one core, the case failed in 4 of 5 runs before the fix, and held in 5 of 5 after it.

**Cost.** One batch can take the uplink for as long as the preceding pause lasted. Not measured.
