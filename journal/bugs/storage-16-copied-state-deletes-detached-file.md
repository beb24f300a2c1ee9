# storage/16: a copy of a certificate in an event body made a server delete its detached blocks

**Found by** a second reading of the fix of storage/13, by a model. **Confirmed** on the data that release 0.1.0 wrote: the log got back 2 of 5 entries. Not run on processes.

**Cause.** Behind a damaged header, the scan of a detached file accepts a certified state without a salt, which an event body can copy. Such a copy of an empty commit, after intact entries of the
damaged block, lowered the log size that the file waits for to the current one. The file then counted as used up. Peers normally supply its blocks again. A regression from a7ac8c6, which no release has.

**Fix.** That size never falls during a scan.

**Test.** `copy_of_an_earlier_state_in_an_event_body_deletes_no_detached_block`.

**Cost.** None.
