# fixtest20-05: bodies of small binary integers stall the assembly of a block

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** bodies held up to 12 kB of 32-bit integers below 300. Each of four servers lost 2 to 10 pages or sectors of one block, and every entry kept a copy. Commits stopped for over 60 s in 6 of 52 cases.
- **Cause:** not confirmed. Such bytes pass for event headers, so the search probably finds false entries, as in fixtest5-04. The filter also accepts any `day_end` without a check of its signature.
- **Open:** no fix was tried.
- **Expected failure:** `logs_whose_event_bodies_hold_small_integers_are_repaired_within_a_minute`. Seed 89 is not repaired in 300 s.
