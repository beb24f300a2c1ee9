# client-11: two local erasures blocked every filtered read

- **Found by:** an independent test by a model.
- **How it showed:** two servers each erased another post. `fetchEntries` threw `withheld`, although each body was on one of them.
- **Cause:** the clients discarded a whole page at its first unconfirmed stub.
- **Fix:** they merge the pages of [several servers](doc-04-server-omits-matches.md), and take each body from the one that has it.
- **Test:** `a_filtered_read_takes_each_body_from_the_server_that_has_it` in `client_answers`, and the same in `answers.test.ts`.
- **Cost:** none beyond that of doc-04.
