# core-14: a member that was added again could not sign

Fixed. An independent test by a model found it.

**How it showed.** A removed member's descriptor was added again. Its server deleted its certificate key, announced itself and became a member that never voted. One crash among five then stopped commits.

**Cause.** The announcement needed only the identity key, and the deletion ignored passed proposals.

**Fix.** A candidate announces only with both keys of its descriptor, and deletes no key while it is one. The keyring's lock orders the two.
The first fix protected only a candidate. In one of three runs of a mixed federation the key was then missing, apparently deleted at the switch, before the ledger had published it. Members are now protected too. `proposal create` refuses a certificate key that the chain has.
A member that lacks its keys reports `keys_missing`. A rotation stores the announced keys from memory, so a deleted `keys/next.json` no longer loses them.

**Tests.** `member_changes::keys::a_candidate_without_its_certificate_key_is_not_added`, `a_former_members_descriptor_is_refused`, and `home::keyring::tests`.

**Cost.** A removed member returns with a new home.
