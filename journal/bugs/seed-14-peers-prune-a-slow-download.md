# seed-14: a slow member is stranded after a resume once its peers prune (open)

- **Found by:** `rampart-testbed simulate --seeds 920007256`, one of 20,000 new seeds. `d5009046` fails it too.
- **How it showed:** a member was 3,000 entries behind at a resume, and downloaded them in chunks of 256 B for 45 s. Its peers then pruned the rest. It requested the same four entries for 150 s, and asked for no snapshot.
- **Cause, by reading:** `Joiner::probe_peers` asks for the newest seal once for each target, and the trace has no such request after the download's start. The target probably stays at the epoch's start until the log has reached it.
- **Not tried:** another probe whenever the download has stalled. The repository has no test for it.
