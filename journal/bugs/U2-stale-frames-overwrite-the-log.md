# U2: a stale `frames` file made a repair overwrite intact frames

**Suspected by** an independent test of storage, by a model. **Confirmed** in `stale_records_in_frames_cause_no_write_to_the_log`, and by a second model on processes, where about 12,000 pages were overwritten.

**Cause.** A record's checksum names only its index. A frame that differed from its record counted as corrupt, and was rewritten at the record's offset.

**Fix.** The start compares the last record with the log. A read records a frame for repair only if the records lead to it without a gap from a header that the log confirms.
Otherwise the read fails, and the next start replays the log. Correcting the record from the log at once was rejected: a segment of a voided branch would then be served.

**Rerun.** The second test's script reports 0 overwritten pages, and a valid audit.

**Cost.** A file that is stale only in part needs a restart and a full replay.
