# journal-03: a fork in pruned history went unnoticed

- **Found by:** a reading of the journal, by a model.
- **How it showed:** in the ledger's tests, a server with three entries of another branch returned after its peers had pruned that position. It installed a snapshot, the backfill overwrote its entries, and nobody halted. `resume plan` took any certificate at a pruned position for kept.
- **Same kind:** a pending certificate that a snapshot passed was dropped as consistent. The ledger also took a presented certificate of a pruned position for consistent, so by reading the API's `conflicting` ended in a timeout without a halt.
- **Cause:** a root inside a pruned stripe needs that stripe, and each of these places took the unknown root for the expected one.
- **Fix:** before an installation a server stores its head's certificate in `pruned-certificates`, and so it does with those presented ones. It fetches that one stripe, and halts all servers with the usual proof if the roots differ. Until then the backfill leaves those entries alone. A stopped server cannot fetch a stripe, so a resume refuses [its own evidence](fix-104-old-evidence-blocks-a-resume.md) and clients' files that it cannot compare. An exporter whose log ends at a pruned position is treated like an absent server: it compares its log in the new epoch.
- **Tests:** four in `ledger::halting`, from `a_fork_at_a_position_that_all_peers_have_pruned_halts_all_servers` on, one in `ledger::epochs`, and the end of `pruned_members_and_a_pruned_mirror_serve_all_history`.
- **Cost:** one stripe and two fsyncs for each installation over a log. An `--evidence` file from before the first stored position makes a resume refuse. It must be presented to a running server instead.

| Option | Verdict |
|---|---|
| Peers prove their root at the last stripe boundary, which needs no stripe | Rejected on paper: it misses a fork in the last 4,095 entries, which is the likely one |
| Each peer fetches the stripe when a link opens | Rejected on paper: 400 decodings for one returning server, and a liar can ask for more |
| Keep every commit's root after pruning | Rejected on paper: about 0.5 GB a year, and a server that joins from a snapshot lacks them |
| A resume refuses every export that it cannot compare | Built first. `an_export_that_ends_in_pruned_history_blocks_no_resume` failed: one lagging or faulty exporter blocked every signer |
| Compare in the backfill | Rejected on paper: a server that prunes never gets that far |
| Compare before the installation | Not possible as it is: the seals that verify a stripe come with the snapshot |

**Limits.** The forked server's entries stay on its disk until it prunes them, but the installation hides them, so a resume cannot choose that branch from this server. If the stripe is lost, the backfill goes on and supplies the root.
A wrong guess: the first test failed after a restart, which looked like a stalled download of tables. The test had given the new process no target.
