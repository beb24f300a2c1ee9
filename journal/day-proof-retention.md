# Day proof retention

At `920c0be` a fetched proof was stored only after its verification, in a window of 32 days. A server was
`current` long before that, so wiping each server in turn lost every copy of the later proofs. Nothing
replaced a lost or corrupt proof.

| Option | Result |
|---|---|
| Delay `current` until all proofs are verified | Rejected. It would take hours, and one unavailable proof would keep a server out of service |
| Store a proof once it has the certified digest | Chosen. `f + 1` honest signers have computed that digest. In the ledger test a wiped server has 40 proofs within one simulated second of its catch-up, while no verification completes |
| Recompute a proof that no peer supplies | Chosen too. The seed is in the log, so no loss is permanent. Alone it would cost a whole chain for each day |

Days that no peer has would fill the request window for as long as their recomputation takes, so a day
whose fetch has timed out moves to the end of the queue.

A stored proof no longer implies a verified one. A second file name for unverified proofs would have
changed every reader. Instead `verified_day` alone records verification. The first attempt wrote it only
with the periodic progress record, and an existing test saw it fall from 2 to 0 at a restart. It is now
written whenever it changes, which adds one write a day.
