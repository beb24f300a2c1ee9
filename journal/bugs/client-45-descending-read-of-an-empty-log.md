# client-45: a descending read of an empty log continued at a negative position

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** a read that overlapped the first commit failed with "from is invalid".
- **Cause:** position 0 left `from` unset, so each server started at its own end.
- **Fix:** the poll's position 0 is the answer: no entries, complete. With a cursor beyond 0 the read starts at 1, which reveals the rollback.
- **Test:** `a_descending_read_that_starts_on_an_empty_log_is_complete` in `client_answers`, and its twin in TypeScript.
- **Cost:** none.
