# user-14: a halted server kept serving a body that its operator had erased

- **Found by:** an independent test by a model.
- **Symptom:** `rampart erase` on a server that had halted with `storage_error` blocked for 120 s and failed. The server served the body meanwhile and afterwards.
- **Cause:** readers saw an erasure only once its stub had been appended, and the thread that reads `erased.json` ended with the halt.
- **Fix:** every read omits the erased bodies by a list in memory, as it does for orders, and a halted server keeps reading `erased.json`. A halted server still writes nothing, so the command fails as soon as the stub is served, and says to stop the server and repeat it.
- **Test:** `a_halted_server_withholds_an_erased_body_and_erase_reports_the_remaining_copy`.
- **Cost:** one more range lookup in an empty tree for each read. A page with an erased position is decoded and encoded once more. No format changes.
