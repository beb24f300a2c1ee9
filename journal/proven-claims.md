# When a claim of later signers counts

A server that answers a poll with an unknown `committee_digest` is an honest member after a change of keys, or a liar. Its chain decides, but can be slow or refused.
Two bugs pulled in opposite directions:

| Bug | The other listed server | The claimant | Right answer |
|---|---|---|---|
| [client-73](bugs/client-73-one-members-chain-outlasts-the-poll.md) | Has a void receipt | Is honest, and its transition takes over 3 s or is refused | Refuse |
| [fix-114](bugs/fix-114-unproven-claim-blocks-reads.md) | Is honest | Lies, and delays or refuses its chain | Accept |

The client received the same bytes in both rows, so no rule about counts, labels or time could be right in both. It needed evidence that is small, and that no liar can forge.

**The rule:** a claim counts if `f + 1` servers make one, or if its server sends a [transition header](../docs/formats.md#transition-headers) that the known signers have certified.
Peers already exchanged such headers. A proven claim blocks the client from the moment at which it would otherwise expire, until the chain has that transition or a later epoch is known.

| Option | Result |
|---|---|
| Count one claim against replies that are not `current` | The earlier rule. It caused fix-114, and a liar with void entries calls itself `current` |
| Let claims expire after a longer time, or once the chain is refused | Rejected. Any limit accepts void receipts on some link, and a liar can send slowly |
| Compare the claimant's rate with the other servers' | Rejected. The outdated server can be the fast one |
| Send the header in each checkpoint reply | Rejected. It doubles the first poll, which takes about 2.5 of its 3 s on the minimum link (calculated), and a second change of keys needs another request anyway |
| Send headers within the chain's reply | Rejected. It does not help if that request is refused |
| Block as soon as a header verifies | Rejected. After each change of parameters, a liar could fail calls with its header before another server has delivered it |
| **A request of its own during the wait, and a block only at its end** | Chosen. An ordinary poll is unchanged |
| Also prove that the change has new keys, from the SHA-256 state before its last block | Not built. It would close the rest of fix-114, but neither client's hash library exposes that state as a stable interface |

The wait downloads the chain from the `f + 1` other servers with the newest checkpoints, whatever their state, so a liar cannot withhold a change that an honest one has. While a client is blocked, each poll does so too.

The first version asked only for the handover after the client's newest configuration, and let a claim expire for good. Both were wrong: [fix-131](bugs/fix-131-void-transition-defeats-a-claim.md), [fix-132](bugs/fix-132-expired-claim-is-never-proven.md).

**Costs.** One more endpoint. A claimant gets one request for each committee at which the chain stalls for 1 s, which lengthens that wait by 1 s.
A poll still cancels a download after 3 s without a transition. A blocked client gets a larger one by signing, or with a receipt or a page of the informed server, so a lookup of an absent event fails until then.
