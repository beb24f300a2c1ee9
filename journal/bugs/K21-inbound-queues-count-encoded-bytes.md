# K21: inbound queues hold 8 times their limit

Open. Found by calculation in [a review](../library-review.md).

**Cause.** A message is charged its encoded size. An edge group has 36 bytes encoded and 296 decoded.

**Test.** `network::tests::decoded_vertices_of_one_peer_stay_within_twice_its_queue_limit` is expected to fail: one peer queues 65 MB under a limit of 8 MiB. It fills the queue directly, without a link.
