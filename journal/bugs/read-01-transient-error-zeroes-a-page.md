# read-01: a write during a transient read error zeroes an intact page

- **Found by:** a reading of release 0.3.0, by a model.
- **Cause:** a partial write must read its page. If the write and one further read failed, the page counted as a bad sector and was overwritten with zeros. The simulated disk hid that, because its outages failed no write.
- **The same kind:** retries repeated whole reads, so a page that had succeeded in one attempt and failed in another could count as unreadable.
- **Fix:** one function decides for both logs. A page is bad only if it fails every read for 7 s, and again after the file `format` was readable.
- **The rest of it:** an outage of one file that exceeds 7 s looks like a bad sector, and no longer wait tells them apart. A segment now keeps a copy of its last page, from its own writes or from the start's scan, and the append restores the page from that. So neither case loses an entry.
- **Rejected:** appending at the next page boundary. A file system may read the old last page to extend the file.
- **Cost:** 4 KiB for each open segment, and a copy of at most that for each append.
- **Limit:** a page that has been unreadable since before the start is still zeroed. Its entries are then fetched like other damaged ones.
- **Tests:** `write_outages.rs`.
- **Why the limit stays:** no read tells that outage from a bad sector. Never overwriting the page would stop a server with a bad sector for good, and the page cannot be copied elsewhere first.
  `append_keeps_a_page_that_is_unreadable_from_before_the_start` is the expected failure.
