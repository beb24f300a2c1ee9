# fixtest25-03: many corrupt records in `frames` delay the first read (open)

- **Found by:** an independent test of the fixes, by a model. It is a cost of the fix of storage-lead-01.
- **How it showed:** a sole server on a loaded host had 70,031 records, 2.3 GB of log and a cold page cache. With every other page of `frames` zeroed, the first read came after 18.2 s instead of 0.6 s. With every other record zeroed, it came after 9.3 s instead of 0.7 s. Each is one run. Reads were correct, and an intact file took 0.6 to 1.1 s.
- **Cause:** `check_required_frame_records` rebuilds each corrupt record among up to 65,536 from the log, before the API serves.
- **Open:** no fix was tried. Without the check, a corrupt record with a corrupt frame header halts the server.
- **Expected failure:** `log_corruption::corrupt_older_index_records_add_no_reads_to_a_start`.
