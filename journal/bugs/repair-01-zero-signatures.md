# repair-01: a block of events with all-zero signatures is never repaired

- **Found by:** an independent test of release 0.3.0, by a model.
- **How it showed:** a block held 1,000 events whose key and signature were all zeros. Each of four servers lost 40 sectors of it, and every entry kept a copy. Commits stopped for good.
- **Assumed cause:** five of six searches behind damaged bytes required a signature with 19 distinct byte values (fixtest20-05).
- **Second cause:** format 4 has one checksum for each 32 KiB, so the repair used signatures to tell intact entries from damaged ones. Under a key of small order, the all-zero signature is valid for every body, also for a half-zeroed one.

| Attempt in format 4 | 200 simulated seeds with zero signatures | Other results |
|---|---|---|
| No signature check; prefer a header that another entry follows | Fail | The test with bodies of small integers fails too, and so does one of the four tests with the former all-zero fixtures |
| One of 12 searches accepts every signature, and so does the repetition of a search without a result | At least 20 seeds exceed 60 s | Neither of two cases on four processes is repaired in 60 s. Two of the four tests fail |
| One of three searches does, and the requester defers a copy's last entry if its key has small order | At least 18 seeds exceed 60 s | One of the two cases takes 30 s, and the other is not repaired. Two of the four tests fail |

- **Fix:** none of these was kept. Storage format 5 records each entry's position and checksum, so its repair reads no signature.
- **Test:** `logs_whose_events_have_zero_signatures_are_repaired`. The storage fixtures have all-zero signatures again.
- **Rerun:** in format 5, three such cases on four processes take 1.5 to 1.6 s, after the write-ahead logs have pruned the block.
