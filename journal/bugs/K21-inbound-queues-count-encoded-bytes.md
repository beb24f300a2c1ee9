# K21: inbound queues held 8 times their limit

Found by calculation in [a review](../library-review.md).

**Cause.** A message was charged its encoded size. An edge group has 36 bytes encoded and 296 decoded, and a round of `Held` grows 15 times.

**Fix.** A message is also charged the decoded size of its edge groups and held rounds, in every message that carries them, and inside a `Refusal`.

**Test.** `network::tests::decoded_vertices_of_one_peer_stay_within_twice_its_queue_limit`. Without the fix one peer queued 65 MB under a limit of 8 MiB. It fills the queue directly, without a link.

**Cost.** An ordinary vertex is charged 296 B more for each edge group, beside the 1 KiB that every message is charged.
