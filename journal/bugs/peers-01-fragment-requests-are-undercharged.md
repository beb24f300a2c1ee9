# A request for no fragment is charged almost nothing

- **Found by:** a model's reading of the code, as a lead.
- **How it showed:** `Stored { first_index: 65535 }` made a member read and verify a stripe's fragments for a charge of 1 KiB.
- **Cause:** a request was charged for its reply.
- **Fix:** it is charged for the fragments that were read, up to the size of a full reply. Beyond that, the pages of a large stripe would each pay for all of it.
- **Test:** `shard_restoration::a_request_is_charged_for_the_fragments_that_are_read_and_not_only_for_its_reply`.
- **Cost:** the last page of a stripe, and the copy of a few indexes in a handover, are charged up to one full reply.
