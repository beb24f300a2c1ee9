# Reading a stripe from another generation

An order replaces a segment's shards. A resume can then void the order, so that the log certifies a generation of which no shard is left.
The fragments of its changed stripes can never be computed again, because they need the erased body.

| Option | Result |
|---|---|
| Keep the earlier shards | They reproduce the erased body |
| The resume keeps or refuses such an order | The signers may not know of it: with shard stores, every `data/` can be older than the order |
| Derive a void shard's layout from the certified table | A fragment's proof has no redundancy, so the lengths of two consecutive changed stripes are ambiguous |
| Append the table to the shard | 0.4.0 takes a longer shard for a damaged one |
| List the shards for each request | A listing takes time in proportion to the history |
| **One object of tables for each erased segment, in the shard store** | Chosen. One read finds the generations and their layouts |

A request with the generation `2^64 - 1` asks for the other encoding. 0.4.0 answers that it has none, so no protocol version is needed.
Each reply implies a fragment root. The requester groups replies by root, decodes each group once, and verifies the entries by the sealed subtree root.
A liar can encode the right entries with further stubs, so a stub needs `f + 1` senders, as it does everywhere else.

A void generation can have a higher position than the repeated order. The first idea was to delete it by its epoch, but a repair of the kept generation also runs in the later epoch.
Each table therefore records the orders that it derives from, and is replaced once the certified generation is not among them.

Repair takes a stripe that only void shards have for lost. Otherwise members that start at a snapshot would not be `current` until the order is repeated.
It first stores its fragments of the void form in a spare ([ops-53](bugs/ops-53-replaced-disks-lose-a-void-stripe.md)).
