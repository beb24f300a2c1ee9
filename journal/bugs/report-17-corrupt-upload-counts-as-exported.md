# report-17: a corrupt upload counted as exported (fixed)

- **Found by:** an independent test by a model, with a proxy that flips one bit of a `PUT`.
- **Effect:** no cause and a count of 0. Only a later `storage verify` found the damage.
- **Cause:** segments were the only objects that were not read back.
- **Fix:** every writer of an object uses `ObjectSink`, whose commit reads the object back and compares its hash. A crash before that leaves the segment unverified. A scrub finds later damage.
- **Rejected:** a checksum header. It covers only the transfer to providers that check it, and no directory.
- **Test:** `exports::a_segment_that_the_store_corrupts_or_refuses_holds_up_no_other`.
- **Cost:** each segment is downloaded once.
