# The candidate set

## Problem

An author that shows its vertex to only a few servers splits the votes on its slot. If the coin puts that slot first, its commit
and all later ones wait at least four more rounds for an anchor. Two local scores kept honest servers from building on such authors,
but they needed servers to agree, and that agreement was itself attacked: `withhold-in-turn` gave a p99 of 6.3 s at 400 servers.

## Options

The committed history shows which slots lacked a vote, and all servers agree on it. What remains is how to remember those misses.

| Table in the resume state | Bytes at 400; 1,000 | A demoted liar returns |
|---|---|---|
| Each author's last miss round; the majority with the oldest ones are candidates | 3,200; 8,000 | After half of the servers have missed since its own miss |
| The same as ranks | 450; 1,250 | The same |
| One bit an author, cleared when no majority would remain. Chosen | At most 51; 126 | After half of the servers have missed since the last clearing |

The first two are least-recently-used replacement, and the third is the marking algorithm, which has the same worst case. Every
commit stores its resume state, five times a second, so ranks alone would have doubled the growth of an idle log. The price of one
bit is that all liars return together. Only the third was built.

Anchors keep the plain order. An anchor is decided before the commits that precede its round, so it cannot know their misses.

## Results

On the random DAGs of `committer/tests.rs`, one leader slot, the rule leaves 5 indirect decisions, where the test had required more
than 20 for coverage. Three tests lost their coverage of anchors in that way, and now run under both orders.

A direct search for missing votes reads every parent of every voter, `n * q` bitmaps a round. The voters share most parents, so those are
read once, and the others only for the slots that are still open.

In the wide-area model at `8909142` the rule shows neither a gain nor a cost, because parent selection already keeps these attacks from splitting votes. With the command of
[quorum-ordering.md](quorum-ordering.md), the p99 in seconds for seeds 1 to 3:

| Behaviour | Off | On |
|---|---|---|
| None | 1.65, 1.63, 1.64 | 1.64, 1.63, 1.64 |
| `reveal-selectively` | 1.97, 1.98, 1.94 | 1.93, 1.94, 1.95 |
| `reveal-selectively,staggered` | 2.16, 2.16, 2.12; one undecided slot | 2.23, 2.11, 2.09; none |
| `withhold-in-turn` | 2.14, 2.20, 2.55 | 2.13, 2.29, 2.41 |

It stays as the bound that does not depend on servers agreeing about an author.
