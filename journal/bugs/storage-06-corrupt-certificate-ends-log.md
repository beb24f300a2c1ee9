# storage/06: a corrupt certificate after the snapshot ended the log

**Found by** an independent test of storage, by a model. A sole server stayed at position 1 of 301, and gave 404 for saved events.

**Cause.** The replay stopped at the first frame that failed its checksum, of either kind.

**Fix.** It steps over a corrupt state that a later frame proves durable. If the header is corrupt, the length comes from the payload, whose root must match, or from the
next salted state header at the same position. A state that was not durable still starts a torn tail; otherwise a power loss would leave a defect for the audit.

**Limit.** A state that has lost both its header and its payload, directly before an entry frame, is a damaged block. A search for entry headers would accept one from an event body.

**Tests.** `corrupt_certificates.rs`. `corrupt_frame_with_a_corrupt_index_record_heals_after_a_restart` had hit a state frame, which is now skipped, so it hits the first entry frame. The case holds.

**Cost.** None.
