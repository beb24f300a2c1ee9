# ops3-02: the repair ignored intact entries behind a damaged header of a detached file

**Found by** an independent test of the operator's tools, by a model. One server had the last copy of a block, directly behind a certificate header with two flipped bits, and a damaged earlier block.
Commits stopped on all 4 servers, and about 100 receipts were not served.

**Cause.** Behind a damaged header, the scan of a detached file continues at the next state. It recorded that offset as the first that the log may lack, and the repair reads only from there.

**Fix.** That offset advances only to a frame whose preceding entries the log has.

**The same kind.** If no intact state header followed in the file, the scan saw no further entry and the file was deleted. It now stays until the log has passed the entries that the repair can find in it.

**Limit.** An event body that imitates a header behind the last intact state can keep one detached file on disk.

**Test.** `entries_behind_a_damaged_header_of_a_detached_file_are_salvaged` fails without either change.

**Rerun.** The case stops commits without the fix. With it, all 4 servers became `current` at the first start and served every receipt (one run).

**Cost.** One more scan of a detached file's last frames before its deletion. No format change.
