# journal-11: retired keys halted a downloading server

- **Found by:** a model's review of the changes of members, by reading.
- **Cause:** the newest members vouch for an old chunk through a consistency proof, which covers only its size and root. With `q` retired keys, a peer could sign another control state, day or commit index beside them, and the ledger took that for its own mismatch or for a fork.
- **Fix:** a state that fewer than `f + 1` present keys have signed ends a block only if it agrees with the entries, the head and the last handover. Otherwise it is skipped, and a later state ends the block.
- **Rejected:** excluding the sender. If this server's own state were wrong, it would exclude every honest peer and never report that. A state of the present members still halts it.
- **Tests:** `ledger::retired_keys`.
- **Cost:** such a block's entries are applied to the control state twice.
- **Limit:** nothing contradicts a false commit index between the head's and the handover's. After one that is too high, the entries up to that index wait in memory for a later state. A snapshot replaces any gap of over two segments.
