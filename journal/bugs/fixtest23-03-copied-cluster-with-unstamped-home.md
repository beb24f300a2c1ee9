# fixtest23-03: a copied cluster did not start if one home had run on a lost disk without stamps

- **Found by:** an independent test of the fix of ops7-01, by a model.
- **Cause, fix and test:** those of [fixtest23-02](fixtest23-02-old-copy-after-empty-start.md).
- **Rerun:** the first cases hold.
