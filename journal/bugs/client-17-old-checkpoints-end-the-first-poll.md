# client-17: after growth, `f` servers blocked `submit` with an old checkpoint

- **Found by:** an independent test by a model.
- **How it showed:** in a federation that had grown from 4 to 7, each call signed an expired event.
- **Cause:** the first poll ended at `f + 1` replies, with the `f` of the genesis.
- **Fix:** that poll waits for all listed servers, up to 3 s. Later polls still record late replies.
- **Test:** `old_checkpoints_do_not_end_the_first_poll_of_a_grown_federation` in `client_answers`, and the same in `chains.test.ts`.
- **Cost:** that of [user-15](user-15-receipt-of-retired-founders.md).
