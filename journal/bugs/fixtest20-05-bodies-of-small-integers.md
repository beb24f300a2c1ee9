# fixtest20-05: bodies of small binary integers stall the assembly of a block

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** bodies held up to 12 kB of 32-bit integers below 300. Each of four servers lost 2 to 10 pages or sectors of one block, and every entry kept a copy. Commits stopped for over 60 s in 6 of 52 cases.
- **Cause:** such bytes pass for event headers at many offsets. The search skipped 116 B behind each header, so a false one at the end of a body hid the next real entry from every search. False entries also shifted the position bounds.
- **Fix:** five of six searches require 19 distinct values in the first 32 bytes of a signature, and take a pseudorandom one of overlapping headers. The exhaustive search, which also decides whether a detached file is deleted, is unchanged.
- **Failed attempts:** a check of the first `day_end`'s quorum signature in the requester's filter changed no result, and was dropped. The check of the signature bytes alone left a stall on processes, because the false header's signature is the real entry's key.
- **Tests:** `only_an_exhaustive_search_finds_entries_in_small_integers` and `logs_whose_event_bodies_hold_small_integers_are_repaired_within_a_minute`. The latter had failed for another reason: its blocks exceeded the fixture's limit of 256 KiB for an assembly. It now has a limit of 1 MiB, and mostly the values 0, 1 and 2, as in the first case. Without the fix, seed 22 takes 62 s and seed 109 over 300 s. With it, 300 seeds take at most 14 s. The storage fixtures' signatures are no longer zeros.
- **Rerun:** two cases that had stalled for over 60 s on four processes take 4.1 s with the same data and damage. Of 93 new cases, 92 took at most 9.1 s. One, with 40 damaged sectors among 15 entries, took over 60 s. It was not traced, and has the trigger of [fixtest14-02](fixtest14-02-isolated-entries.md) too.
- **Cost:** up to 116 more header checks behind each damaged range. No format or message changed.
