# client-73: a poll ended before the chain of the only informed server (open beside servers of 0.4.0)

- **Found by:** a model that read the fix of [client-49](client-49-chain-outlasts-the-poll.md).
- **Symptom:** beside an outdated server that calls itself `current`, one informed member did not prevent a void or retired receipt if its chain took over 3 s, or was refused twice.
  In Rust it also failed if another server delivered the chain, because the member's later epoch was verified only at the end of its own download.
- **Cause:** a fixed deadline covered a download of any size. Up to `f` claims of later signers were ignored after it, so that no liar could block a client.
- **Fix:** a slow chain is imported as it arrives. A poll waits for each claim, and repeats refused requests, until 3 s pass without a new verified transition, which no liar can forge.
  Each new chain also verifies the certificates that the poll has received.
- **Tests:** `polls.rs` in `client_answers`, and `polls.test.ts`.
- **Cost:** a liar that names false signers delays a client by 3 s more, once for each change of the chain. So does a server of another federation that withholds its chain.

| Option | Result |
|---|---|
| Wait while bytes arrive at the minimum rate | Rejected. A liar holds each command for hours with one reply |
| A longer fixed wait | Rejected. The chain grows for years, and `submit` has 15 s |
| Ask for small pages | Rejected. 0.4.0 has no such parameter, and each page costs a round trip |
| **Wait while verified transitions arrive** | Chosen. A liar could send real changes of parameters one at a time, so the wait also downloads those from `f + 1` other servers. TypeScript counts each verification, because one import of a long chain takes it more than 3 s |

## A single transition that takes over 3 s

16 kB remain after the round trip on the minimum link, and until the last byte of a transition has arrived, a liar can send the same.
The wait now also asks each claimant for the header of that transition, which is small and verifies by itself. [proven-claims.md](../proven-claims.md) has the rule and its options.

- **Tests:** "one member outdates retired keys although its transition takes longer than a poll timeout", which was expected to fail, "a claim needs a new proof after each change of the known signers", and `one_member_outdates_retired_keys_although_its_chain_never_arrives`.
- **Open:** a server of 0.4.0 sends no header, so it cannot be told from a liar. Expected to fail: "one member of 0.4.0 outdates retired keys although its transition takes longer than a poll timeout".
  A header is also ignored if a quorum of the keys that it retires has signed a later epoch, because a resume that has voided it looks the same ([client-39](client-39-stripped-order-and-replayed-change.md)).
