# history-16: no shard is missing just after a change of members

- **Found by:** the checker of an independent test, by a model.
- **How it showed:** for up to a second the status had the new `configuration_number` and no missing or unchecked shard, while the shards lacked their new indexes.
- **Cause:** the ledger published the counts once a second.
- **Fix:** it publishes them in the poll in which the configuration changes or their sum leaves or reaches 0. That precedes consensus's switch.
- **Test:** `pruning::the_shard_counts_change_together_with_the_members` in the simulator.
- **Cost:** up to two more status updates for each seal.
