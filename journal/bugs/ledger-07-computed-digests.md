# ledger/07: the digests of a server's own proofs grew without bound

**Found by** a model, by reading. It was not run on processes.

**Cause.** `PastDays` keeps the digest of each proof that the server has computed, to skip its verification. While an earlier day stayed unverified, each day added 36 bytes.

**Fix.** It keeps 4,096. Further proofs are verified like fetched ones.

**Test.** `computed_digests_are_bounded_while_an_earlier_day_is_unverified`.

**Cost.** Those verifications, at the lowest priority.
