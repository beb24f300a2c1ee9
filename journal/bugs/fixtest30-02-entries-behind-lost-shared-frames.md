# fixtest30-02: no search supplies the entries behind lost shared frames

- **Status:** partly fixed.
- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** with `write_payload_once`, each of four servers lost one page. On one server it covered shared frames and the header of the next ordinary frame, which had the only copy of an entry. Commits had not resumed after 240 s. No wrong entry was served.
- **Cause:** `FoundEntries::new` bounds the lost entries by `length / EVENT_OVERHEAD_BYTES`, about 36 a page, but a shared frame of 83 bytes can hold 80. The bounds of the following entries then exclude their true positions.
- **Fix:** if the following header implies more entries than fit, the nested and exhaustive searches ignore that bound. They had no candidate in this case. Flat searches are unchanged.
- **Test:** `a_search_supplies_the_entry_behind_lost_shared_frames`.
- **Rerun:** three clusters of four processes that had no repair within 30 s now take 3.3 to 3.6 s.
- **Cost:** in such a gap, those searches can also supply wrong candidates, which the digest rejects.
- **Open:** if the same gap has enough other damaged bytes, the count fits, and the bounds still exclude the true position. A fix would widen searches that succeed today, and was not tried. `a_search_supplies_the_entry_between_lost_shared_frames_and_other_damage` is its expected failure. It was not run on processes.
