# fix-64: live filtered reads failed at a rotation of keys

- **Found by:** an independent test by a model, of the fixes in [client-answers.md](../client-answers.md).
- **How it showed:** while healthy members rotated their keys twelve times, 27 calls of `fetchEntries` failed with "the pages end before a certified position".
- **Cause:** a client can learn of a transition while its requests are open. It then rejects the pages that precede it, and it asked no server twice.
- **Fix:** if valid replies cover no page, both clients repeat the requests every 250 ms, for up to 3 s. They accept no more than before.
- **Test:** `a_filtered_read_waits_for_servers_whose_pages_precede_a_known_change_of_keys` in `client_answers`, and the same in `answers.test.ts`.
- **Cost:** a read whose servers all stay behind fails 3 s later.
