# ops-22: joiners that restarted at their switch counted as lost disks

Fixed. An independent test by a model found it.

**How it showed.** After any resume, two joiners were restarted as the founders switched. All six servers reported `too_many_lost_disks`, and commits stopped.

**Cause.** A joiner that entered the later epoch got a write-ahead log with the mark of a loss. The proof that it had signed nothing was only in memory.

**Fix.** A non-member writes `data/joined-epoch` before it restarts in an epoch, and its write-ahead log then keeps its state. The proof now clears the mark durably, which also covers a joiner with an empty `data/`.

**Tests.** `member_changes::resumes::a_joiner_that_follows_a_resume_has_no_lost_disk` and `a_joiner_with_an_empty_disk_stores_that_it_has_signed_nothing`.

**Cost.** One small file, which 0.4.0 ignores, and at most one more fsync for a joiner.
