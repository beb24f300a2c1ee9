# fixtest14-01: each repair zeroed 1 MiB for each byte 0xff in nearby bodies

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** after 250 posts of 16,000 bytes 0xff, one flipped bit on each of two servers of four stopped commits for 41.5 s. With random bodies, 200 corrupt frames took 13.3 s instead of 0.6 s.
- **Cause:** the fix of [fixtest5-04](fixtest5-04-bodies-imitate-entries.md) searched the bodies of the 256 entries before each corrupt frame. It decoded a `day_end` at each byte 0xff, and the decoder allocated a bitmap whose length the body chose. The store's search for entries did the same.
- **Fix:** both searches use `DayEnd::get_encoded_length`, which allocates nothing. A repair reads the preceding entries only once it needs a damaged copy.
- **Tests:** `a_day_end_with_an_oversized_bitmap_is_not_decoded` for each search, and `repair::a_repair_from_an_intact_copy_reads_no_preceding_entries`.
- **Cost:** none.
