# journal-09: `audit` passed a corrupt certificate that no table listed

- **Found by:** a model's reading of the design of segments.
- **Cause:** a scan skips every invalid byte, and a state table lists a certificate only after a flush. So one in the unflushed tail counted as a torn write.
- **Fix:** a killed server leaves a prefix of its write. A complete certificate with a corrupt header or payload is therefore a defect, unless a stored table covers its offset without listing it. A start that finds a gap flushes the tables, which accepts the loss, and keeps later appends from making a torn record look complete.
- **Rejected:** failing for every invalid byte, which includes repaired entries. Zeroing the record at the start, which would destroy one that is unreadable only for now.
- **Found on the way:** that flush exposed a start without a manifest that scanned a segment only from the state of the empty log on, although a repair had put entries before it. It now scans the whole file. `entries_without_any_certificate_stay_available_to_peers` had passed only through a stale table.
- **Test:** `corrupt_certificate_that_no_table_lists_fails_the_audit_until_a_start_has_dropped_it`.
- **Cost:** three more fsyncs at a start that finds a gap. After a power loss, the audit of a server that has not started yet can fail, and its message says so.
- **Limit:** an unlisted certificate whose header and payload are both destroyed leaves no trace, and counts toward `discarded_bytes`.
