# Listings and old reads grow with the history (partly fixed)

- **Found by:** a model that read the code.
- **Cause:** each listing of `data/` read the length of every file, and each segment leaves a shard and a table. A search for a certificate opened every segment that was decoded from shards, because those have none.
- **Fix:** a listing selects names first, and reads lengths only where it needs them. The log remembers the run of segments without a certificate.
- **Tests:** `each_listing_has_the_selected_files_and_links_to_files`, which checks results and no time, and `pruning::a_repeated_search_for_a_certificate_skips_the_decoded_segments` in `ledger`.

One of four members had 500,000 empty shards and tables on tmpfs. These are single runs of the development profile, on a busy machine.

| | No such files | Before | After |
|---|---|---|---|
| Start until `current` | 0.2 s | 14.3 s | 3.3 s |
| Peak memory | 47 MB | 267 MB | 160 MB |
| CPU time for 20 seals and the next 8 s | 3.3 to 4.0 s | 14.8 s | 15.0 s |

**Still growing:** each listing reads all names, and the measurement of `data/` before each pruned segment reads all lengths. With those files the member's pruning was still 20 small segments behind after 8 s, before and after.
Removing that needs a directory of its own for shards and tables, where 0.4.0 would not find them.
