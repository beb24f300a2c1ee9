# storage/13: blocks of version 2 behind a damaged header are dropped

**Suspected by** an independent test of storage, by a model. **Confirmed** on the version 2 fixture: after one flipped bit in a header, the log got back 1 of 5 entries.
Peers normally supply the rest. If every upgraded server has such damage outside its snapshot, blocks that had intact copies are lost.

**Cause.** The search behind a damaged header accepts only salted states, and those of version 2 have no salt.

**Fix.** The search first tries to correct one bit of the header. Test: `blocks_behind_a_header_with_a_flipped_bit_are_reattached`.

**Still open.** More damage to one header. Accepting unsalted states would let an event body supply frames, so it needs a verification of their certificates, and a parser for hostile frames.
That was not built. `blocks_behind_a_zeroed_header_are_reattached` is expected to fail.

**Cost.** None.
