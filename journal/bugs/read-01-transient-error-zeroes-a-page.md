# read-01: a write during a transient read error zeroes an intact page

- **Found by:** a reading of release 0.3.0, by a model.
- **Cause:** a partial write must read its page. If the write and one further read failed, the page counted as a bad sector and was overwritten with zeros. The simulated disk hid that, because its outages failed no write.
- **The same kind:** retries repeated whole reads, so a page that had succeeded in one attempt and failed in another could count as unreadable.
- **Fix:** one function decides for both logs. A page is bad only if it fails every read for 7 s, and again after the file `format` was readable.
- **Limit:** an outage of one file that exceeds 7 s still looks like a bad sector.
- **Tests:** `write_outages.rs`.
