# storage/01: `audit` called the intact log of a running server corrupt

**Found by** an independent test of storage, by a model. 3 of 527 audits failed beside a server in catch-up.

**Cause.** The replay ended at the listed length, inside a block. The search for proof of durability then read frames that were written after the listing.

**Fix.** That search ignores frames beyond the listed length. The listing reads all names before any length, so a segment with a successor has its final length.

**Test.** `blocks_written_after_the_listing_are_no_damage` gives the reader an older listing. The order of the listing has no test. The case held in one run of 3,229 audits, of which the script ends the slow ones.

**Cost.** None.
