# report-18: retired keys were reported as a network fault

Fixed. An independent test by a model found it.

**How it showed.** A server started with a backup of `keys/` from before its rotation, and reported only `too_few_peers`.

**Cause.** Nothing compared the home's keys with the chain.

**Fix.** The cause `keys_missing`. Members also give the chain to the holder of a retired key, so a server that has lost its chain reports it too.

**Test.** `member_changes::keys::a_server_with_retired_keys_names_them_even_without_its_chain`.

**Cost.** One more cause code, which earlier clients show as `unrecognized`.
