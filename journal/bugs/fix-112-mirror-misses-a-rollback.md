# fix-112: a mirror missed a rollback that a change of keys followed

- **Found by:** an independent test of the fixes, by a model. Release 0.4.0 has it too.
- **How it showed:** a federation was rolled back, resumed, and changed keys at a position within a stopped mirror's void log. That mirror stayed `catching_up` and served its void entries, where it should halt.
- **Cause:** it needs the transition to verify its upstreams' certificates of the new epoch. The ledger drops a transition that its log has passed, whatever its epoch.
- **Fix:** if an upstream names unknown members in a later epoch, the poller fetches the next transition. The known keys have signed its certificate, so it proves that epoch like any other. The mirror restarts in it, and the transition then contradicts its log.
  An earlier fix keeps that certificate from becoming pending evidence, with a false `unreached_certificate`.
- **Rejected on paper:** keeping the transition in the ledger's chain. The chain would then contradict the log, and a member must not keep it, because it may follow an earlier epoch on purpose.
- **Same kind:** a mirror of that mirror halts once its upstream has the kept log. An absent member has no link to another epoch, and its `finish` refuses a void log.
- **Tests:** `mirrors_halt_after_a_rollback_and_a_key_rotation_within_their_void_logs`, and `a_transition_of_a_later_epoch_is_not_stored_as_evidence`. The first replaces an expected failure in the ledger's tests, which asked for the rejected option.
- **Cost:** one request for the chain in each such poll, until the restart.
