# ledger/06: `day-progress` was not bound to its server and its log

**Found by** a model, by reading; the tests below confirmed it.

**How it showed.** With another server's file, a server took over that server's counted time and chain, and could sign a day that it had not counted itself.
With the file of another log, such as a voided branch, it reported that log's `verified_day`, and never verified its own proofs of those days.

**Cause.** Only the time and the chain were checked, and only against the day's seed, which all servers share.

**Fix.** Version 2 of the record adds the server's index and the seed of `verified_day`. That seed depends on all earlier proofs.
A record of version 1 names no server. Its `verified_day` counts if the log has the seed of its chain, and the next write replaces it.

**Tests.** `days::progress_record_of_another_server_or_log_is_ignored` and `progress_record_of_version_1_counts_only_for_its_log`; both failed before.

**Cost.** A server whose log ends before its `verified_day`, after damage or a resume, verifies all proofs again at the lowest priority. Release 0.2.0 discards a record of version 2.
