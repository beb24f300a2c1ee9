# Feed cursors: a tree head instead of a position

**Problem.** After a resume that voided positions 4 to 8, `tail` and `followFeed` continued at position 9 of the new log (feed-01). Each page was
proven against its own certificate, and never against earlier pages. Clients also kept the highest log size that they had ever seen.

## The cursor

| Option | Cost | Decision |
|---|---|---|
| The last certificate, and a consistency proof for each page | One more request a page. It also reports the loss of entries that the consumer never received | Rejected |
| The last entry's ID | It proves nothing about earlier entries | Rejected |
| The Merkle frontier | Up to 53 hashes, and a filtered feed could not extend it | Rejected |
| Position, epoch and the root of that prefix | At most 98 characters, and no request: a page's multiproof starts with the frontier before it | Chosen |

Any checkpoint is such a cursor, which gives the start at the latest position. A stub has the same leaf as its entry. A filtered feed, or one that
skips pruned history, can advance it by a consistency proof. The text has the epoch and not the commit index, so all clients print the same cursor for an entry within one epoch.
The checksum covers the federation ID, because a mistyped cursor would otherwise be reported as a rollback.

## What must not count as a rollback

- **A replayed earlier epoch.** Refusing epochs below the cursor's does not suffice: a liar can feed a new reader void entries, and an honest server then
  ends that feed. So a feed polls all servers before its first delivery. With fewer than `f + 1` `current` replies beside a silent server, that costs 3 s once.
  The first version waited 5 s in TypeScript, and failed the test of frozen servers.
- **A reversed resume.** Epoch 2 can restore what epoch 1 has voided, so the same poll precedes the error.
- **An abandoned resume.** Its public signature files make a valid first certificate. Only a later commit counts. An idle cluster of four made 20 a second.

## Other cached state

The known checkpoint is the one with the highest commit index. The caches of verified certificates stay, because they record only that a signature is valid,
and the epoch check follows them. A statement of absence named no epoch, so a witness counted with the epoch of a
checkpoint that its server had sent just before; one with `from` now signs it. A receipt or statement of a `no_quorum` or `halted` server starts the poll.

**Limits.** A client that reaches no server of the new epoch within the poll cannot know it. A submission did not poll if its server claimed to be `current`, so a liar could give a new client
a void receipt, until the [failover policy](client-failover.md) added that poll. After a fork within one epoch, a stored cursor fails only once the other branch has reached its position.

## Measurements

One server of four on loopback, with 500,000 entries; alternating runs on a shared machine of 32 cores with a load of about 24.

| | Before | After |
|---|---|---|
| `tail --json`, user CPU seconds, 5 runs | 0.80 to 0.97, median 0.90 | 0.75 to 0.99, median 0.93 |
| The same with `--print-cursors` | | 1.83 to 2.10 |
| `followFeed`, entries a CPU second, 6 runs | 48,500 to 53,500 | 49,800 to 54,500 |

The first TypeScript version stored every node of a page. Two of four runs were 13% slower, and I blamed the garbage collector. Six further runs
(46,400 to 56,500) showed that this was noise. Storing nodes on demand gains no measurable time, and stays because it retains less.
That first version also missed the nodes whose right child starts before the page. Both clients now test every range of a small log.
