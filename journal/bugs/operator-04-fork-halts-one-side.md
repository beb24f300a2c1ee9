# operator/04: after a proven fork, one branch kept issuing receipts

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Three cases. A branch of empty commits stayed `current` after the other side had halted. A proof halted only the two servers
that had compared their logs. A restart ended the halt.

**Cause.** The comparison used roots only, so a prefix under a higher commit index passed it, and the halt in `Log::certify` told no peer. A
`PrefixProof` convinces only a server with the contradicting entries, and a halt closed the links after 500 ms. Nothing was stored.

**Fix.** A `ForkProof` holds both certificates, so any server verifies it. Every path that finds a fork builds one. `LogRoot` carries the
certificate, and is repeated to a peer whose reply was invalid, which finds a fork that arises on an old link. A server with the proof stores it in
`data/halt`, stops consensus, keeps its links and repeats the proof. Its ledger takes download targets from its peers' roots, because the
documented resume needs the kept log on a quorum. The delay before the halt is deleted.

**Rejected.** Closing the links after a longer delay misses every server that connects later. A mode of consensus that signs nothing would
need a guard at each signature, whereas a stopped machine needs none.

**Tests.** `tests/ledger/halting.rs`, whose five tests of forks failed before, and `a_fork_halts_both_sides_until_operators_resume_one`, which now expects
the halt on all four servers and after a restart. Cases 04, 04b and 04c hold.

**Cost.** Peer protocol 6. One new file in `data/`, which earlier releases ignore. About 200 B more on each new link.

**Rerun after the fixes of ops3-01.** Copies of the three cases hold. They delete the stamps after each restore, since detected copies do not fork.
