# peers/02: a repair never left a source that trickled

**Found by** an independent test of the peer protocol, by a model. A source that sent one correct entry for each request got all 57 requests of 45 s.

**Cause.** Each timely reply counted as a success, so that source ranked first.

**Fix.** A repair avoids every peer that has replied, until all have or 2 s pass without a reply. That also leaves a source of wrong entries.

**Rejected.** Recording a failure, as the download does. The trickling source's failure rate settles at 0.8, and honest peers that have refused
another range reach 1.

**Test.** `a_repair_leaves_a_source_that_sends_one_entry_at_a_time`. The case was not run again: its mock answers the request that repairs no longer use.

**Cost.** A range that only one peer has, and that it sends in parts, waits 2 s for each part.
