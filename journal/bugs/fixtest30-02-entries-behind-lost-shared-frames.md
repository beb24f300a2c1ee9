# fixtest30-02: no search supplies the entries behind lost shared frames

- **Status:** open.
- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** with `write_payload_once`, each of four servers lost one page. On one server it covered shared frames and the header of the next ordinary frame, which had the only copy of an entry. Commits had not resumed after 240 s. No wrong entry was served.
- **Cause:** `FoundEntries::new` bounds the lost entries by `length / EVENT_OVERHEAD_BYTES`, about 36 a page, but a shared frame of 83 bytes can hold 80. The bounds of the following entries then exclude their true positions.
- **Test:** `a_search_supplies_the_entry_behind_lost_shared_frames`, an expected failure.
