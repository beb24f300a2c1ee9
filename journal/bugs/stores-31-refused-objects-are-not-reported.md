# stores-31: no cause named the objects that a store refused to read

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** a bucket refused every shard but its marker, and the member reported no cause. After the refusals had ended, it answered peers that it could not tell what it has, until it read each of those objects again.
- **Cause:** a refused object reads as missing so that a repair replaces it. Only the log named it, and nothing repairs a spare.
- **Fix:** each pass of the mover reads the refused objects again. It forgets those that are readable or replaced, and fails with the first other one, which raises `shard_store_failed`.
- **Test:** `a_pass_reports_a_refused_object_until_the_store_reads_it_again` in `rampart-server`.
- **Cost:** while the cause lasts, a new shard can wait a minute for its upload.
- **Limit:** a refusal is noticed at the first read, which in an idle federation is the scrub's, within ten minutes.
