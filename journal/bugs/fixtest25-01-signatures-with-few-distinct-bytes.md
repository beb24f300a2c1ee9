# fixtest25-01: valid signatures with few distinct bytes stall a block's assembly

- **Found by:** an independent test of the fixes, by a model. The fix of fixtest20-05 caused it.
- **How it showed:** 30 of a block's 3,000 events were signed with the Ed25519 nonce 0. After damage on all servers, its assembly took from over 60 s to 211 s, instead of 9 s.
- **Cause:** five of six searches rejected such signatures, so each split a sequence of entries and made the later positions inexact.
- **Fix:** an entry that directly follows another needs no plausible signature. Elsewhere, the search samples `S` if `R` repeats one byte.
- **Limit:** directly behind damaged bytes, only the exhaustive search finds a signature whose sample still has few distinct bytes, as with a key of small order. That delay was not measured.
- **Test:** `a_flat_search_finds_signatures_with_few_distinct_bytes`.
- **Rerun:** that case takes 7.5 s on four processes.
- **Weaker tests:** the storage fixtures have plausible signatures since `f6f6fb3`. With their former all-zero ones, four salvage tests in `detached_blocks.rs` and `shared_payloads.rs` fail, also after this fix. No expected-failure test covers that.
