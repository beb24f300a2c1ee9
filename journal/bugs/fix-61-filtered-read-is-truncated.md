# fix-61: a filtered read returned too few matches without an error

- **Found by:** an independent test by a model, of the fix of [doc-04](doc-04-server-omits-matches.md).
- **How it showed:** with two listed servers, one of them down, `fetchEntries({ account, order: "desc", limit: 50 })` returned 0 of 3 posts that 16 MB of other posts followed. The same happened if three of four servers had pruned. 0.4.0 returned all.
- **Cause:** without `f + 1` replies to the filter, both clients read all entries, and ended the call after 32 such pages. Only `isComplete` showed that, and programs take a short result for the whole. `tail` reads single pages, and was right.
- **Fix:** the limit is gone. A call ends at `limit` matches, at the end of the query, or with an error. Each page asks for the filter first, so the call speeds up once a server returns.
- **Rejected:** an error at the limit. One stopped server would then fail a read that the others can answer.
- **Test:** `a_filtered_read_without_enough_servers_scans_any_number_of_pages` in `client_answers`, and the same in `answers.test.ts`.
- **Cost:** such a call downloads the log between `from` and its last match, or `to`.
