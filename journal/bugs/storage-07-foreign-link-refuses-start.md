# storage/07: a foreign symbolic link refused the start

**Found by** an independent test of storage, by a model.

**Cause.** The listing followed every link, and tolerated only an absent target.

**Fix.** It skips links that cannot be followed. A foreign file had a second effect: `wal-20270108` made the start create every lower number. The pool now has only the files that a header counts, and those that directly follow them.

**Tests.** `listing_ignores_links_that_cannot_be_followed` and `files_of_other_programs_stay`. The case holds.

**Cost.** None.
