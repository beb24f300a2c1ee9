# fix-43: a returning server never linked to members at former members' addresses (fixed)

- **Found by:** an independent test by a model of the fix for core-11, on real servers.
- **Effect:** three founders were replaced at the same `HOST:PORT`. The fourth returned at a new address, downloaded the chain from them, and stayed without links.
- **Cause:** an address belonged to one member ID. It was no longer dialled once that member was removed, and a dial that reached another member was only an error.
- **Fix:** if a dial reaches another peer's key, that peer's dialler also uses the address. A server without links to a quorum also probes the addresses of former peers in that way.
  Noting only the key that supplied the chain would not outlast a restart, and accepting the unexpected peer at once could replace a working link.
- **What remains:** a former peer's address that is not in `peers` is forgotten by a restart between the download of the chain and the first link.
- **Test:** `member_changes::returns::a_founder_that_moves_returns_through_a_member_at_a_former_members_address`.
- **Cost:** without a quorum, one handshake for each former address in each maximum dial backoff (at least 1 s), eight at once. No format or message changes.
