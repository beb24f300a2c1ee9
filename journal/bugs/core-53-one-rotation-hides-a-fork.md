# core-53: a fork stayed hidden if no link could open between the branches

- **Found by:** an independent test of the core, by a model.
- **How it showed:** the only server of one branch had rotated its keys, and the other branch had changed a parameter. The servers dialled each other, and nobody halted.
- **Cause:** an unknown key gets no link, and the chain exchange compared only numbers. A transition from that exchange was also dropped silently if the log had passed it.
- **Fix:** such a transition is evidence. At every second dial that reaches an unknown key, a server states an earlier number, one lower each time. It reads one header, and presents its certificate to its ledger if that differs and has an honest member's signature.
- **Rejected on paper:** a further record with the last change of keys. Release 0.4.0 fails on it unless the numbers are equal, and it does not help after two changes. Stating earlier numbers on accepted connections too, which would make every waiting joiner upload transitions.
- **Tests:** `a_branch_halts_although_the_only_server_of_the_other_one_has_rotated_its_keys`, and `a_transition_of_another_branch_from_a_chain_exchange_halts_all_servers`.
- **Cost:** if a server's first dial does not bring it the chain, its next attempt is the third dial. No record is new.
- **Limit:** a certificate beyond the log stops the commits with `unreached_certificate`, as a client's does, and halts nobody. The server with the unknown key gets no chain, and so does not halt. It has no link, and gives no receipt.
