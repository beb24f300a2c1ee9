# history-17: the export thread panicked at SIGTERM (fixed)

- **Found by:** an independent test by a model, in a random schedule.
- **Effect:** a panic in the log of a server that stopped while it exported a pruned segment.
- **Cause:** the thread polled a timer of the runtime that was shutting down.
- **Fix:** the read is a task of that runtime, and the thread waits for its result. A stop cancels the task.
- **Test:** `exports::a_stop_during_the_export_of_a_pruned_segment_does_not_panic`.
- **Cost:** none.
