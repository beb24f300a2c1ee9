# K10: damage to different entries of one block on all servers stopped commits

**Known from** journal/log-damage.md, and shown on processes by an independent test of storage, by a model.

**Cause.** A start ends the log before a damaged block, and a server served only whole frames of its log. No server could then supply that block, although
every entry had three intact copies.

**Fix.** `LedgerStore::salvage_entries` reads a frame behind the end of the log, infers a damaged header from its neighbours, and returns the well-formed entries
of a corrupt frame, marked as damaged. After a stall of 3 s, `Repair` assembles the block from its own disk and from peers, and checks the root of its own next
certificate. From damaged copies it takes prefixes of random length, and tries again after a wrong result. The same repairs a frame before the snapshot
that is corrupt on all servers, and a frame whose only copy lies behind another server's damaged block.

**Rejected.** Choosing entries by their signature misses the day and the verdict. Trying every single bit against the checksum repairs no sector.

**Tests.** `different_entries_of_one_block_are_repaired_on_all_servers` (different frames, one frame, verdicts, lengths and headers; before and after the snapshot) and
`different_damaged_entries_on_all_servers_are_restored`. A tenth of the seeded runs without other damage to logs draw this fault. The case holds.

**Remainder.** An entry whose bytes are destroyed on every disk has no copy: a digest verifies a candidate, but cannot produce one. The server then serves
nothing wrong and keeps asking (`an_entry_that_is_corrupt_on_all_servers_is_never_served_and_costs_few_requests`). A block above 128 MiB is not assembled. With
only two damaged copies and adjacent corrupt entries, a random attempt succeeds about once in as many tries as the frame has entries.

Many damaged frames in one block are core3-01, a liar is core3-02, and the payload store is core3-03.

**Cost.** Peer protocol 6. While a range has no copy, a server fetches it about once in 1.6 s.

**Second reading, by a model.** The simulator draws the damage of `3138a72` to a log with the same odds again, and unreadable pages, damaged entries and damaged fields in addition. No check was removed.
