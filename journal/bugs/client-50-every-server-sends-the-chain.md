# client-50: with a long chain, `submit` always failed on the minimum link

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** with a chain of 30 kB and four servers, `submit` timed out after 15 s and 103 kB.
- **Cause:** the first poll downloaded the chain from all servers at once.
- **Fix:** one download goes first. The others wait for it for four times as long as their own checkpoints took, and only while the [claims](client-49-chain-outlasts-the-poll.md) keep the poll from confirming anything. The script now saves after 11.7 s and 43 kB.
- **Rejected:** at most `f + 1` downloads. That `f` is the genesis', so the liars of a grown federation could hold all of them. A fixed wait would be too short for the slow link, or give a liar seconds on a fast one.
- **Test:** `a_poll_over_a_slow_link_downloads_the_chain_from_fewer_than_all_servers` in `client_answers`, and its twin in TypeScript.
- **Cost:** a liar that answers first delays a new client by four times the duration of a checkpoint request. A chain of over about 50 kB needs a higher `--timeout-seconds` on the minimum link (calculated), or `--configurations`.

## Up to `f` downloads at once

The first `f` claims were not yet credible, so the bug remained where `f` exceeds 1. With 10 members, three listed servers and 30 changes, `submit` timed out after 87 kB (2 of 2 calls).
A claimant now also waits for the first download if it answers a request for a [proof](../proven-claims.md), because its claim then counts without its chain. The same calls save after 11.4 s and 40 kB.

- **Test:** `up_to_f_servers_share_one_download_of_the_chain_unless_they_cannot_prove_their_claims`, and its twin in TypeScript.
- **Cost:** one request of 1 kB for each of up to `f` claimants. A server of 0.4.0 starts its download one round trip later, and up to `f` of them still send the chain at once.
