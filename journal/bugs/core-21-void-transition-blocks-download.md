# core-21, ops-32, ops-33: a void transition in the home blocked the download and the resume

Fixed. Independent tests by models found all three.

**How it showed.** Servers that had lost `data/` after an addition never downloaded the only log, which ended before it. After a resume that voided a change, a restored member stayed at position 0.

**Cause.** The home's chain made the surviving certificates look like those of retired keys. Only a stored log of the later epoch could void a transition, and an emptied chain was never written to the home.

**Fix.** A stalled download accepts certificates that `f + 1` of the newest members have signed. The steps refuse to void a known transition without `--discard-after`, and `finish` removes it.
A running server removes one that its peers' certificates prove void, and writes the emptied chain. Where no proof can exist, `resume follow --discard-changes-after` removes it. See [the design](../resumes-and-changes.md).

**Tests.** In `member_changes::resumes`: `a_resume_voids_an_addition_that_only_the_homes_know`, `a_restored_server_replaces_a_void_transition`, `servers_join_a_pruned_log_that_ends_before_their_chain` and `operators_discard_a_change_that_has_retired_most_keys`, which also shows that retired keys alone supply no entry.

**A bug of this fix.** A mirror's ledger could drop its first target and remove the void transition before the poll of the upstreams had seen that chain. The mirror then stayed at position 0 until the next entry.
`resume::mirrors::a_mirror_halts_after_a_rollback_of_a_key_rotation_and_starts_anew_without_its_data` showed it in about one run of nine under load. The poll now repeats its target after each change of the chain.

**Cost.** That download starts 4 s late. No message or format changes.
