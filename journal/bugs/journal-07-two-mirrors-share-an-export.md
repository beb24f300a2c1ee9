# journal-07: two mirrors could export to one prefix (fixed)

- **Found by:** a model that compared `journal/stores.md` with the manual.
- **Effect:** both wrote, and each replaced the other's objects if their erasures differed.
- **Cause:** a mirror has no key, so the marker named only "mirror".
- **Fix:** a mirror keeps a random ID in `export-store`, and adds the object `MARKER.ID`. Another mirror is refused. Release 0.4.0 ignores that object, and the first upgraded mirror keeps an existing export.
- **Test:** `exports::a_second_mirror_is_refused_and_the_first_keeps_its_export_after_a_wipe`.
- **Limit:** a copy of a mirror's home has its ID.
- **Cost:** a mirror that has lost both its home and `data/` needs the deletion of that object, which the cause names.
