# storage/05: corrupt entries in different blocks of one Merkle tile were never repaired

**Found by** an independent test of storage, by a model. With one flipped bit in a different block on each of four servers, all stayed `catching_up`.

**Cause.** A repair used the download's request. Its reply has a consistency proof, which needs the source's whole tile of 64 entries, including the
source's own corrupt frame. The repair never read that proof.

**Fix.** `DataRequest::UnverifiedEntries` is answered with entries alone, up to the source's first corrupt frame.

**Test.** `different_blocks_of_one_merkle_tile_are_repaired_on_all_servers`. A first version passed without the fix: its blocks were one frame
each, and a chunk that ends its block needs no proof. The case holds.

**Cost.** Peer protocol 6.
