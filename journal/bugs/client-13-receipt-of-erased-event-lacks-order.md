# client-13: receipts of an erased event did not verify

- **Found by:** an independent test by a model.
- **How it showed:** the TypeScript client returned stubs without `order`. The Rust client did the same on a retry, once it knew the order.
- **Cause:** the lookup dropped that field, and a submission removed the body without having the order's proof.
- **Fix:** a lookup keeps `order`. The receipt of a submission keeps the submitted body, unless a rejection drops it. **Open:** a faulty server can omit `order` from a lookup's receipt after the client has verified that order separately. The entry is right, but its offline check then needs `--allow-withheld`.
- **Test:** "the receipts of an erased event verify offline", and `the_receipt_of_an_erased_events_retry_verifies_offline`.
- **Cost:** none.
