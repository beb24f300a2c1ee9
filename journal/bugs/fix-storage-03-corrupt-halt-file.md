# fix-storage-03: one flipped bit in `data/halt` ended a halt

**Found by** an independent test of storage, by a model. Servers that had halted on a fork issued receipts again after a restart.

**Cause.** A corrupt or unreadable file read as an absent one.

**Fix.** The file is replaced atomically, so one that exists and fails its checksum is an error. The start fails, and names the file.

**Test.** `damaged_halt_record_is_an_error` covers a flipped bit, an unreadable page and an empty file.

**Rerun.** The case no longer reaches its fork, since servers now detect a copy of `data/`. A real server with a corrupt `halt` exits at its start, and names the file.

**Cost.** The epoch in a corrupt file is unknown, so the start also fails for the file of an earlier epoch, until the operator removes it. No format change.
