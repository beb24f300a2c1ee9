# operator/07: one export with 300,000 twins made `plan` hang

**Found by** an independent test of the operator's tools, by a model.

**Cause.** The DAG finds a version by a linear search, and the replay had no bound on versions.

**Fix.** An export or a plan with more than 4,096 versions of one (round, author) is refused before any signature check, with a warning that names the file. A server's own records have no limit.
Writing a file above the 2 GiB that readers accept now fails with its size.

**Rejected.** Dropping unreferenced twins could lose a vote by which an honest server decided a commit.

**Test.** `refusals::an_export_with_thousands_of_twins_counts_as_absent`. The case holds: 0.8 s instead of over 90 s.

**Cost.** An honest server that holds more versions cannot pass its uncertified commits to others. It then refuses to sign a shorter plan. No run has shown that many.
