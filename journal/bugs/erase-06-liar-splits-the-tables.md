# erase-06: a liar that gave an erased body to some members stopped sealing

- **Found by:** the design of the fix of [erase-01](erase-01-all-servers-erase-an-unsealed-body.md).
- **How it showed:** all correct members had erased a body. Those that the liar supplied encoded it, the others its stub, and no table got a quorum, at any attempt.
- **Cause:** every attempt took a body from any one sender.
- **Fix:** after about a minute of differing votes, an attempt asks all peers, and leaves the body out if a quorum lacks it and the member's own operator has erased it. Every second attempt takes bodies again.
  The attempts double without a limit, so those of members that have started at different times overlap.
- **The same mistake elsewhere:** votes for the new generation of an unsealed segment were never withdrawn. They could differ for good without a liar, if some members had built it before the erasure or under version 8. Both workers now share one review.
- **Rejected:**

  | Option | Why not |
  |---|---|
  | Prefer the stub for good | A correct member with the body never votes for the stub, so `f` silent liars would stop sealing |
  | A member that has fetched the body passes it on | It would send a body that its operator has erased, and a wiped peer would store it again |
  | A quorum of records makes the stub final | It changes execution, and clients would need a new proof for such a stub |

- **Tests:** `omitted_bodies::a_liar_that_gives_an_erased_body_*`, `members_return_to_the_body_of_a_correct_member_*` and `members_agree_on_a_generation_that_only_some_*` in `ledger`.
- **Cost:** if sealing has stalled for a minute, a quorum of erasers and liars can seal the stub although a correct member is present with the body. They could before if it was absent.
  After a dispute of some duration, the next attempt can take as long again, where it took at most 10 minutes.
