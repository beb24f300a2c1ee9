# fixtest18-02: `too_many_lost_disks` ended and began during a download (also fixtest18-03)

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** a true cause had up to 11 gaps in 40 s. Beside a stalled disk, the false one of core6-03 remained.
- **Cause:** the fix of core6-03 dropped reports when the log grew, which says nothing about their age.
- **Fix:** a report counts for the cause during four stall timeouts. A lost disk repeats it in each.
- **Test:** `reports_of_lost_disks_expire_by_time_alone`.
- **Rerun:** both scripts hold, and that of core6-03. **Cost:** none.
