# ops-11: after a resume, the export kept the void segments (fixed)

- **Found by:** an independent test by a model, on four real servers.
- **Effect:** after `--discard-after`, the export had the void segments instead of half of the saved events. No cause appeared, the count was 0, and `storage verify` accepted the two branches.
- **Cause:** an object counted because of its name, which has only positions. `verify` checked each page alone.
- **Fix:** the server compares each object that it has not verified with its own log, and moves a void one out of the export (fix-44); see [the design](../verified-exports.md).
  `verify` checks that each page's proof has the root of all earlier pages, reads every object, and states the position, the root and the epoch.
- **The same kind:** void day proofs, void segments beyond the new log's end, and kept entries under a void certificate are replaced too.
  `last-position` and `--min-position` make `verify` refuse an export without its newest segments (the export's part of doc-04).
- **Test:** `exports::a_resume_moves_void_entries_to_erasable_objects_and_verify_refuses_two_branches`.
- **Cost:** the server reads the whole export once after the upgrade, a resume or a lost `data/`. The segments' format and names are unchanged.
