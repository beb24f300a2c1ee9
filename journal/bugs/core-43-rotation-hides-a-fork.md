# core-43: a rotation on one branch hid a fork

- **Found by:** an independent test of the core, by a model. Release 0.4.0 has it too.
- **How it showed:** after a fork, one member of the running branch rotated its keys. That branch kept giving receipts beside a linked server of the other one, which logged that a resume had voided a transition.
- **Cause:** only a certificate of the newest configuration could halt a server, because retired keys may be stolen. One rotated key made every certificate of the other branch retired. The other side took the conflicting transition for one that a resume had voided.
- **Fix:** a certificate of earlier members counts if `f + 1` of its signers' keys are still members' keys, also beyond their transition. One of those is honest, and signs only commits that it has executed. The first checkpoint of an epoch does not count, because honest members also sign abandoned plans.
  A transition that the log has passed is compared as evidence, and so is a presented receipt. If both branches have changed keys, neither can verify the other's head, so each sends the certificates of its last three changes of keys.
- **Rejected on paper:** counting any quorum of retired keys, with which old backups could halt a federation years later. Sending the whole chain, for which a link's rate limit has no room.
- **Tests:** `member_changes::forks`, and `a_certificate_of_earlier_members_proves_a_fork_only_with_an_honest_present_signer`.
- **Cost:** up to three certificates when a link opens to a peer with unknown members. A presented certificate that is invalid costs two verifications.
- **Limit:** a branch that has replaced most keys cannot tell the other branch from stolen keys. Two branches that have each changed keys more than three times do not notice each other.
