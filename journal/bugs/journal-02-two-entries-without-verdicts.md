# journal-02: two entries without verdicts, checksums and fingerprints were never repaired

- **Found by:** a model's reading of [repair-03](repair-03-headerless-records.md).
- **Cause:** the repair tried the root only for selections that differ in one entry.
- **Fix:** it also tries 128 that differ in two, which covers all their verdicts.
- **Test:** `sole_server_repairs_two_entries_without_verdicts_checksums_and_fingerprints`.
- **Cost:** that many more checks of the root in a repair that has failed otherwise.
- **What no fix removes:** each further such entry multiplies the search by the number of verdicts. An entry whose event is destroyed on all servers and in no shard has no copy to repair it from. `an_entry_that_is_corrupt_on_all_servers_is_never_served_and_costs_few_requests` checks what happens then.
- **Expected failure:** `sole_server_repairs_three_entries_without_verdicts_checksums_and_fingerprints`. Trying all triples would only move the limit to four entries.
