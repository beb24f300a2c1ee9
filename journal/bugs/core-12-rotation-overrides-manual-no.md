# core-12: a key rotation let the policy override a manual no

Fixed. An independent test by a model found it.

**How it showed.** A member with `vote_with` voted no and rotated its keys. Its server then cast the deciding yes.

**Cause.** All votes of a key lapse with it, and the policy votes wherever the member has no vote.

**Fix.** From protocol 9 on, no votes belong to the member. Protocol 8 must execute as 0.4.0 does, so there the policy abstains from every proposal that may precede the member's rotation.
A list of the member's own no votes in `data/` was the alternative. It would miss a vote that was cast while the server was down, and would not outlast a lost disk.

**Test.** `control::tests::policies::policy_never_overrides_a_no_vote_after_a_key_rotation`.

**Cost.** A change of the execution in protocol 9. In protocol 8, proposals that were open at a rotation need that member's manual vote, which `vote_requested` asks for.
