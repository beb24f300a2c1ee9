# daemon-09, again: duplicates of queued batches starved a download

Fixed. An independent test by a model showed it at `39f1ec87`, with the script that had passed on 0.3.0.

**How it showed.** Four servers with uplinks of 400 kB/s carry 15 posts of 16 kB a second. One is down for 8 s, and its lag then grows by two entries a second.

**Cause.** The download was healthy: 0.4 timeouts a second, and always requests outstanding. Its sources had nothing left. Of the 331 kB/s that one sent, 131 were own batches, 75 *spare* replies and only 61 entries.
A batch counts as in transit for two rounds and its time at the author rate of the genesis, here 103 ms. On this uplink it takes longer, so peers asked its author for it while it was still queued for them.
The author waited for that queue, and then sent it again. The copies delayed the next batches, which were requested too.
Which change after 0.3.0 tipped the balance is not traced.

The first regression test still passed because it runs only the ledgers, on links that carry nothing else.

**Options,** each one run of the script, side by side:

| Change | Spare replies, kB/s | Entries, kB/s | `current` after |
|---|---|---|---|
| None | 75 | 61 | Never |
| A: the author drops a spare request for a batch that is queued for the requester | 4 | 90 | 20 s |
| B: the requester computes the transit time from its own uplink | 8 | 87 | 16 s |
| C: a paused peer goes first among the requesters while it has credit | 55 | 83 | Not in 40 s; the lag falls slowly |
| A and B; A and C; all three | 0 to 8 | 85 to 105 | 16 s |

**Fix.** A. It rests on a recorded fact, and also protects one slow author among fast peers. B would let a slow member of a large federation wait seconds before it asks for a withheld batch.
C would let `f` liars that pause their batches go before honest repairs.

A alone made the seeded recovery test of K27 fail, with 14.2 s against its limit of 14 s and 13.7 s before. There the copies wait in a router's queue, which A does not see.
So the author also drops the first spare request for each of the last 16 batches that it has written to that link. Twelve seeds of that test end their refusals after a mean of 13.0 s without a change,
13.1 s with A, and 12.8 s with both rules, and after at most 16.7, 16.7 and 15.5 s. The means differ by less than the seeds do.

**Tests.** `slow_uplinks::a_returning_server_catches_up_while_large_posts_fill_the_uplinks`, whose server was 160 entries behind without the fix, and `a_spare_request_for_a_batch_that_is_in_transit_to_its_sender_is_dropped`.

**Cost.** One more BLAKE3 hash of each own batch, and 16 bytes for each queued message. A peer that has discarded a delivered batch gets it eight rounds later, unless a quorum acknowledges it first.

**Left.** In this case 40 to 65 kB/s are forwards, of which a third to two thirds are refused, because all servers are equally busy.
