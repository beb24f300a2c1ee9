# journal-05: an erased body stayed in a recycled file of the write-ahead log

- **Found by:** simulator seed 4001030625 of release 0.4.0, which a model ran.
- **How it showed:** 200 s after the faults, `wal-0` of one server had an erased body. No liar of that seed repeats events, so it is not [erase-04](erase-04-liar-repeats-an-erased-event.md).
- **Cause:** an erasure truncated each file once. A batch with the event that was written after that, such as a retry or one that a lagging server receives late, went to a file that counted as clean. Later segments overwrote only the start of that file, and the second spare file was never used again.
- **Fix:** once a server has erased any body, it truncates a file to its segment's length when that segment ends, and keeps one spare file. So all pruned bytes go with the next use of their file.
- **Rejected:** never recycling again, which makes every `fdatasync` write metadata. Looking for erased events in each batch, which hashes every event once more.
- **Test:** `body_that_returns_after_its_erasure_does_not_outlast_the_next_use_of_its_file`.
- **Rerun:** the seed fails on release 0.4.0, and passes with only this change applied to it.
- **Cost:** on such a server, the group commits by which a segment exceeds its file's previous one are appended. That is about 0.3 ms more each, by the [earlier measurement](../write-ahead-log.md).
