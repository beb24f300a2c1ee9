# doc-04: one server omitted a match, and the read was complete

- **Found by:** a model's reading of the manual, and then an independent test by a model.
- **How it showed:** `fetchEntries` returned an empty, complete result, and `tail --kind` printed nothing.
- **Cause:** no proof covers an omission, and the clients took each page from one server.
- **Fix:** a range counts once `f + 1` servers have examined it, or one has sent all its entries. See [client-answers.md](../client-answers.md).
- **Test:** `one_server_cannot_omit_a_match_even_if_no_other_answers_the_filter` in `client_answers`, and the same in `answers.test.ts`.
- **Cost:** `f + 1` times the requests and bytes of a filtered read. With fewer such servers it has the speed of a feed.
