# store-16: one damaged Merkle node ended a pruning server's sealing, or halted it (fixed)

- **Found by:** an independent test by a model. It flipped one bit of `tree-6` on a stopped server.
- **How it showed:** the server was `current`, but never encoded, pruned or served an old position again, or it halted at each start.
- **Cause:** a cycle. The node of a pruned stripe comes from its table, which needs the seals, which come from a snapshot, whose check read the root at its position through that node.
- **Fix:** `NodeReader::has_prefix` extends the snapshot's frontier by the stripe roots after it, and compares the result with the certified frontier. Stored entries give all of those.
- **A second cause:** nothing replaced a lost table until a read of its segment or the scrubber met it, which takes up to 14 days. The member served no fragment of that segment meanwhile.
  The table backfill now reads each sealed table once in a process, and all of them again if a node has lacked one.
- **Rejected:** joining again for every kind of damage. It hides the stored log until the backfill has verified it, and needs peers for what this disk can prove.
- **Cost:** each start reads all tables in the background, 32 in a job. No format changes.

**Tests:** `derived_files::*`, which damage 13 kinds of file in three stages of a server. A temporary test of all 91 pairs of kinds found the second cause in its combination with a lost snapshot.
