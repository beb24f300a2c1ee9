# cost-01: each status derived the server's public keys

- **Found by:** a model's comparison of each interface with release 0.4.0. It is a regression within 0.5.0.
- **How it showed:** `/v1/status` was slower in six of six pairs of runs. The fastest of 3,000 requests took 0.29 ms instead of 0.09.
- **Cause:** the new check for `keys_missing` derived the identity key and the certificate key from their secrets at each call, under the keyring's lock. Any client could cause that.
- **Fix:** a secret keeps its public key after the first derivation, for all its clones, so no caller can repeat it. The fastest request takes 0.09 to 0.12 ms in three runs, against 0.08 in 0.4.0.
- **Test:** `public_keys_are_derived_once_for_all_clones_and_follow_a_replacement`.
