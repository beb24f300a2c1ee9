# fix-112: a mirror misses a rollback that a change of keys follows (open)

- **Found by:** an independent test of the fixes, by a model. Release 0.4.0 has it too.
- **How it shows:** a federation is rolled back, resumes, and changes keys at a position within a stopped mirror's void log. That mirror stays `catching_up` and serves its void entries, where it should halt. Deleting its `data/` ends that.
- **Cause:** it needs the transition to verify its upstreams' certificates of the new epoch. The ledger drops a transition that its log has passed, whatever its epoch.
- **Fixed part:** since the fix of core-43, that certificate also became pending evidence, with a false `unreached_certificate`. One of a later epoch no longer does.
- **Not tried:** keeping such a transition on a mirror, or starting the new epoch from its certificate, which the known keys verify. A member must not keep it, because it may follow an earlier epoch on purpose.
- **Tests:** `a_transition_of_a_later_epoch_is_not_stored_as_evidence`; expected to fail: `a_transition_of_a_later_epoch_within_a_void_log_is_kept_or_halts_the_server`.
