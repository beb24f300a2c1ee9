# daemon/09: on slow uplinks a restarted server fell ever further behind

**Found by** an independent test of the daemon, by a model. With uplinks of 400 kB/s, the server received 33 MB for 13 MB of entries, and its lag grew.

**Cause.** A request timed out after about 1 s whatever the source's rate, went to another source, and was answered twice. Chunks were rounded up to whole entries.

**Fix.** `ReplyDelays` measures every reply, also a late one or a duplicate. The timeout is at least twice the delay that `f + 1` sources reach, so faulty ones cannot
raise it, and it is forgotten after a silence of that length. Chunks are rounded down.

**What failed.** `a_silent_source_does_not_idle_a_fast_link` then took 3.5 s instead of under 2.5 s. A silent source always got four requests, and the test had passed only
because the last chunks happened to miss it. Such a source is now asked once in a timeout; the test is unchanged.

**Test.** `a_link_that_needs_seconds_for_one_chunk_carries_few_duplicates`, which stored 38 of 80 commits before. The case holds: `current` after 20 s.

**Cost.** On a slow link a lost request is repeated later. Not measured.
