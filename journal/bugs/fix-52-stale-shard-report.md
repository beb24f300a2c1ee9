# fix-52: a member that goes back to 0.4.0 keeps counting as one without shards

- **Found by:** an independent test by a model, of the fixes for 0.5.0.
- **How it showed:** a member reported an outage of its store, and then ran 0.4.0 with the store intact. Its peers kept `fault_margin` at 0.
- **Cause:** a report outlasts its link, and 0.4.0 never replaces it.
- **Fix:** the report of an earlier link is discarded unless the member has announced version 9. The first attempt required an announcement of version 8, but the script's member went back before it had announced anything.
- **Test:** `shard_restoration::a_report_ends_once_its_member_runs_a_release_without_reports`.
- **Cost:** none.
