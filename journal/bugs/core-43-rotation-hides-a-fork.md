# core-43: a rotation on one branch hid a fork

- **Found by:** an independent test of the core, by a model. Release 0.4.0 has it too.
- **How it showed:** after a fork, one member of the running branch rotated its keys. That branch kept giving receipts beside a linked server of the other one, which logged that a resume had voided a transition.
- **Cause:** only a certificate of the newest configuration could halt a server, because retired keys may be stolen. One rotated key made every certificate of the other branch retired. The other side took the conflicting transition for one that a resume had voided.
- **Fix:** a certificate of earlier members counts if `f + 1` of its signers' keys are still members' keys, also beyond their transition. One of those is honest, and signs only commits that it has executed. The first checkpoint of an epoch does not count, because honest members also sign abandoned plans.
  A transition that the log has passed is compared as evidence, and so is a presented receipt. If both branches have changed keys, neither can verify the other's head, so each sends the certificates of its last three changes of keys.
- **Rejected on paper:** counting any quorum of retired keys, with which old backups could halt a federation years later. Sending the whole chain, for which a link's rate limit has no room.
- **Tests:** `member_changes::forks`, and `a_certificate_of_earlier_members_proves_a_fork_only_with_an_honest_present_signer`.
- **Cost:** up to three certificates when a link opens to a peer with unknown members. A presented certificate that is invalid costs two verifications.

## Both branches have changed keys often

Three certificates did not suffice after four changes. A branch whose log was shorter than the other's first change also went on until it reached that position, and a mirror never asked.

- **Fix:** while a peer's members stay unknown, a server requests that peer's transitions backwards until one is its own. The first that differs has the signatures of the last common members, and is compared as evidence, also at a pruned position.
  A server proves the fork with its own last certificate of those members in place of its head, so both branches can verify the proof at once. A mirror gets no proofs, and halts if members that its log has replaced have certified a longer log.
- **Rejected on paper:** a new kind of proof from two transitions of one number, which release 0.4.0 cannot decode. A binary search, which needs state for each peer, and saves requests only after a fork.
- **Tests:** `a_fork_with_four_rotations_on_the_shorter_branch_halts_both_branches_and_a_mirror`, and `a_transition_of_another_branch_at_a_pruned_position_halts_all_servers`.
- **Cost:** one request for each transition since the fork. A peer whose chain extends this one causes none. No message is new.

## Open: one branch has replaced more than `f` keys

**No fix is possible while retired keys may be stolen (M10).** Take two runs of a branch that has replaced so many keys that at most `f` signers of the other certificate remain members.
In the first run, old copies have forked the log. In the second there is no fork: a thief has the retired keys, the remaining signers are the `f` liars, and they sign the same certificate and send the same messages.
The branch has the same inputs in both. The first run requires a halt, and in the second that halt would let anyone with old backups stop the federation for ever.

The branch with the earlier keys can verify the transition, and halts once it gets it.
`a_branch_that_has_replaced_its_keys_halts_at_a_certificate_of_the_other_branch` is expected to fail.
