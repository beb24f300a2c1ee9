# storage/13: blocks of version 2 behind a damaged header are dropped

**Suspected by** an independent test of storage, by a model. **Confirmed** on the version 2 fixture: after one flipped bit in a header, the log got back 1 of 5 entries.
Peers normally supply the rest. If every upgraded server has such damage outside its snapshot, blocks that had intact copies are lost.

**Cause.** The search behind a damaged header accepts only salted states, and those of version 2 have no salt.

**Fix.** The search first tries to correct one bit of the header. Test: `blocks_behind_a_header_with_a_flipped_bit_are_reattached`.

Behind more damage, the scans beyond the end of the log accept an unsalted state whose certificate verifies. An event body can copy an older one and add frames of its own, but those
must end before the next real header or cover it. So the frames of the next 128 KiB must have consecutive positions, cover no header, and hold only certified states. Entries are
verified against the root as before, and their decoder no longer trusts a frame's table of offsets. The start's replay still accepts only the salt.

**Limit.** An event of version 2 that imitates a header at its exact offset makes the search pass over the states in the 128 KiB before it. Those blocks come from peers.

**Tests.** `blocks_behind_a_zeroed_header_are_reattached`, `certified_state_behind_a_zeroed_log_is_found` and `event_body_behind_a_torn_header_supplies_no_uncertified_state`, on the data that release 0.1.0 wrote.

**Cost.** Up to a few hundred signature verifications for each damaged header of version 2.

**Second reading, by a model.** The former expected failure keeps its damage and its assertion. The fix had one regression, storage/16.
