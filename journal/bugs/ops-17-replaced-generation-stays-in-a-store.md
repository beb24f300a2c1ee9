# ops-17, ops-24: a replaced generation stays in a shard store

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** the shard that encodes an erased body stayed in the store after a lost disk (ops-17), or after an outage between its upload and its read-back (ops-24).
- **Causes:** the resealer listed the store only for its first plan, before a snapshot's seals were recorded or the store was claimed. The mover recorded an object only after the read-back.
- **Fix:** a clean listing is valid only for one set of certified generations and one revision of the store, which changes with each listing and at the end of each outage. The mover records an object before its upload.
- **Tests:** `shards::a_wiped_member_deletes_the_replaced_generation_in_its_store`, `faults::a_removal_finds_an_object_whose_upload_has_failed_after_its_commit`.
- **Cost:** one more listing of cached names for each new generation, and each day.
