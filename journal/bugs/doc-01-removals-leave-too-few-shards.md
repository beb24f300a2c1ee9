# doc-01: no command said that a removal leaves too few shards

- **Found by:** a review of the manual, by a model.
- **How it showed:** a proposal could remove the members with the only shards, also past the churn limit, without any message. Pruned entries were lost once those servers stopped before `removed`.
- **Cause:** the servers know who is reachable, has lost shards or has yet to state `holding`, but the commands did not ask.
- **Fix:** `GET /v1/members` has `lacks_shards`. `proposal create`, a yes vote and `member leave` count the reachable holders that would remain. If those decode nothing, they warn, and with `--ignore-churn-limit` they refuse.
  A removal of absent members is never refused: the flag exists for it.
- **Rejected:** refusing without the flag too. Replacing all founders at once is safe while they keep running until `removed`.
- **No fix is possible** for an operator who deletes a `leaving` server against its status, or for members that lose one provider's account together. Both are more than `f` lost disks, and no server learns another's account.
  An export is the protection.
- **Tests:** `shard_holders::tests`, and `a_removal_that_leaves_too_few_shards_*` in `member_changes`.
- **Cost:** one request for each such command.
- **Expected failure:** `pruned_entries_survive_the_loss_of_the_shard_stores_of_three_members` in `ledger`.
