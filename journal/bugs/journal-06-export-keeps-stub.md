# journal-06, the export's part: a stub stayed after an undo or a cancelled order (fixed)

- **Found by:** a model that read the limits in `journal/stores.md`.
- **Effect:** the plain case already worked in 0.4.0, which fetched the stripe again, so that note was outdated. By the code, a stub could still be stored under the name of a complete segment, and then stayed for good:
  if the log applied a cancellation later than the status, if a resume had voided the order, or if a mirror's upstream withheld the body.
- **Cause:** the name came from the plan, and nothing compared the stubs with it.
- **Fix:** the plan includes the orders that the log's reads apply. An object with any other stub is not committed: it gets a name that accounts for the position, and is built again every ten minutes.
  An existing object with such a stub fails its verification.
- **Tests:** `exports::verify_names_each_damaged_object_and_the_server_replaces_it` plants such an object. The test of store-21 covers the undo of a pruned body.
- **Cost:** a segment whose body no source has is read every ten minutes.
