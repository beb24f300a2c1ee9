# history-33: the members were ahead of the label of an empty log

- **Found by:** an independent check of the promises, by a model.
- **How it showed:** during the fsyncs of a first installation, `/v1/members` had the snapshot's configuration under position 0.
- **Cause:** without a served head, any state that the ledger had published counted as that of the empty log.
- **Fix:** the empty log has the state of the genesis. Answering 503 instead would have failed reads during a federation's first commit.
- **Test:** `the_view_of_an_empty_log_has_no_state_that_the_ledger_is_installing`.
- **Cost:** a server that starts empty keeps one further control state in memory.
