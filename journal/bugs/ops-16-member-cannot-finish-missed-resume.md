# ops-16, history-20: a member could not finish a resume after a change

Fixed. Independent tests by models found both.

**How it showed.** After a change of members or keys, `resume finish` on a lagging or empty server called valid signatures invalid, or the server no member. `follow` refused too.

**Cause.** Every step took the members from the end of the stored log, and needed the coin share.

**Fix.** `finish` and `follow` sign nothing, so they need no membership. `finish` finds the plan's signers in the chain: the stored one, the home's, and the `chain.bin` that `plan` now writes.
A server that cannot replay commits checks all else, stores the chain and enters the epoch. See [the design](../resumes-and-changes.md).

**Test.** `member_changes::resumes::members_finish_a_resume_whatever_changes_they_have_missed`.

**Cost.** One more file in `DIR`. The other files are unchanged, so both releases can share a resume.
