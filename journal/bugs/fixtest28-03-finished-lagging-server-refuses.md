# fixtest28-03: a lagging server that had run the `finish` of 0.2.0 refuses its first start

- **Found by:** an independent test of the fix of fixtest23-04, by a model.
- **Cause:** its files equal those of a signer in a rebuilt home, whose start voided over 100 receipts.
- **Decision:** the refusal is the cost of that fix, and an upgrade step in the changelog. Both remedies kept every receipt. The message now also names the one that needs no files of the resume.
- **Changed test:** in `servers_that_have_finished_with_the_previous_release_start_without_the_first_block`, that server repeats `finish`.
