# core-44: after any rotation, the steps could not resolve a fork

- **Found by:** an independent test of the core, by a model. Release 0.4.0 has it too.
- **How it showed:** the servers whose `data/` was moved away downloaded the kept log, but `resume export` said that they lack their coin share. The rotated member had no links.
- **Cause:** a server with the proof of a fork skipped all work on its membership, including the derivation of its share. A halt at the start also dropped the ledger's first outputs, which give the links their keys and the chain.
- **Fix:** such a server derives and recovers its shares, and still deals and signs nothing. The halt keeps those two outputs.
- **Test:** `a_fork_with_a_rotation_on_one_branch_halts_all_servers_and_is_resolved`.
- **Cost:** none.
