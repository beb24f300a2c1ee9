# storage/15: a zeroed `frames` file and a corrupt certificate header halted a server

**Suspected by** an independent test of storage, by a model. **Confirmed** on processes: `d7558e2` halts with `storage_error` until a second restart.

**Cause.** Records of `frames` are rebuilt by following the frame headers. That happened only in a read, after the start, where a corrupt header is a storage failure.

**Fix.** The rebuild corrects one flipped bit of a header. The start rebuilds the last records of `frames`, and replays the whole log at once if that or its check of the runs invalidates the snapshot.

**Limit.** Several damaged bits in a header, together with damage to the same frame's record that the start does not meet, still fail reads until a restart.

**Tests.** `zeroed_frame_index_with_a_corrupt_certificate_header_fails_no_read`; the case holds on processes. `corrupt_frame_with_a_corrupt_index_record_heals_after_a_restart` flips two bits now, to reach the same path.

**Cost.** A start on a zeroed `frames` reads every header before it serves.

**Second reading, by a model.** `corrupt_frame_with_a_corrupt_index_record_heals_after_a_restart` keeps its assertions, with two flipped bits in place of one. No test had one bit
in an entry frame's header any more, so `flipped_bit_of_an_entry_header_with_a_corrupt_index_record_heals_without_a_restart` restores that case.
