# fix-111: a remembered cursor failed the read of a range that was never void

- **Found by:** an independent test of the fix of doc-02, by a model.
- **Symptom:** a client reads posts 1 to 10, and the log is rolled back from 55 entries to 50. Its read of 11 to 20 without a `cursor` then throws `RollbackError` on every attempt. A new client returns the 10 entries.
- **Cause:** both clients remembered the cursor of the end of the log for `next`, which also covers entries that the caller has not seen.
- **Fix:** they also remember the cursor of the last returned entry, whose root follows from the page's multiproof. If the default cursor is void, they read the positions from that entry up to `next` again under the new cursor.
  The read continues if that entry's log is intact, the log reaches `next - 1`, and no match lies between. Otherwise, or if those positions are pruned, it fails as before.
- **Tests:** "a read without a cursor fails after a rollback only if the matches before it have changed", which replaces an expected failure, its twin in `client_answers`, and `a_page_of_matches_determines_the_root_at_each_of_its_entries`.
- **Cost:** no request before a rollback. After one, such a read fails once internally, and repeats the range without matches.

| Option | Result |
|---|---|
| Forget the cursor after the error | Rejected. A loop that retries would skip new entries, as in doc-02 |
| Remember only the cursor of the last returned entry | Rejected. It misses new matches between that entry and `next` |
| Fetch the root at `next - 1` after each read | Rejected. It is exact, but costs each page a further request |
| **That entry's cursor, and a second read of the rest after a rollback** | Chosen |
