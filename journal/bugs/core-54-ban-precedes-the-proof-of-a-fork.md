# core-54: a ban closed the link before a fork was proven

- **Found by:** an independent test of the core, by a model.
- **How it showed:** one branch had changed a parameter and the other had added a member. In half of the runs a server banned the other branch for 600 s and did not halt. Once nobody halted.
- **Cause:** both DAGs had the same number, so the other branch's vertices reached consensus, and were invalid there. The ban closed the link while the ledgers still compared their logs.
- **Fix:** the link closes 3 s after the ban. Consensus still ignores the peer at once.
- **Tried:** the [proof that both branches can verify](core-43-rotation-hides-a-fork.md) alone. The test's script still failed in 2 of 4 runs of up to four forks.
- **Rejected on paper:** no ban for a vertex that other members would make valid, which includes every bad signature. No ban for a peer with unknown members, which any liar can claim.
- **Test:** `each_ban_closes_the_link_after_the_delay_and_ends_at_once`. A test on processes would depend on that race, so only the script covers the whole path.
- **Cost:** a banned peer can use its link for 3 s more in every 600 s.
- **Limit:** a comparison that takes longer ends when the ban has expired.
