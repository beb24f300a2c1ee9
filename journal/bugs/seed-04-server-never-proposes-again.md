# seed-04: with a `twin_limit_percent` of 3, a server follows the log and does not propose again (open)

- **Found by:** simulator seed 118105567, which a model ran. It also fails at `22841c5`.
- **How it shows:** after 205 s, server 3 has proposed no vertex since round 5, and admits no event. It downloads the log, which the others continue.
- **Cause:** no quorum waits for a server that downloads ([K7](K7-rounds-wait-for-a-download.md)), so every quorum has the equivocator. The server needs the twins of the 50 rounds above its floor, and exhausts both honest peers' allowances first. The floor refunds them only as fast as new rounds appear. The walk of V9 cannot replace the fetcher: the peers' floors are always higher, so they answer it with certificates.
- **Real settings:** only the simulator can scale the allowances, as in [seed-01](seed-01-late-server-without-twin-limits.md). The seed fails with 1 percent, and before [F1](../few-twins.md) also with 3. It passed with 0, 5, 8, 12 and 100. By reading, the charges grow with `gc_depth` and the number of equivocators, so large values might exhaust the real allowances. No run has shown or excluded that.
- **Failed attempts:** keeping a walk's requests when the floor rises, and keeping the walk pipelined after a refund, both left the stall. A refund at the floor, `gc_depth` rounds earlier, passes the seed, but still fails with 1 percent, and refunds twins that are still in memory. A fix needs votes from servers with a higher floor, which V9 excludes.
- **Expected failure:** `seeds::a_server_that_follows_the_log_by_downloads_proposes_again`. Its control has the real limits.
