# peers/05: One vertex of round 2^64 - 1 was kept for good

Found by an independent test of peer links, by a model. Diagnostics broke their schema, and the member could never sign again.

**Cause.** Any correctly signed vertex became its author's latest, and was stored and shown in recovery replies. `f + 1` of them, at any times, would have raised the network round for good.

**Fix.** A vertex outside the window that is over 256 rounds above the network round stays in memory only until that round next rises. It still counts together with those of `f` other authors, which a joiner needs.
A server that proposes ignores proofs of such rounds, and every server ignores those above 2^52. A start drops such a stored vertex, and the first proposal such a proof.

**Tests.** `authors::a_vertex_far_above_the_network_round_is_not_kept`, `far_vertices_of_f_plus_one_authors_raise_the_network_round`, `stored_records_of_future_rounds_are_forgotten`, `a_proof_whose_round_json_cannot_hold_is_ignored` and `parent_selection::a_proof_of_a_future_round_excludes_nobody`.

**Rerun.** Peers reported round 67 for the member, which was `current` again.

**Cost.** A server that is over 256 rounds behind and still proposes ignores new proofs until it has caught up. Peers send them again if it references those authors.
