# ledger/05: `audit` held every certificate of a quiet log in memory

**Found by** an independent test of the ledger, by a model: 761 B for each commit.

**Cause.** Matched states were verified and freed only between batches of entries.

**Fix.** They are also verified whenever 4,096 are waiting.

**Test.** `certificates_of_a_quiet_log_are_verified_in_bounded_batches` tests the mechanism: an invalid second certificate is reported before a corrupt 4,900th is read. The case holds: the peak went from 8 to 10 MiB, against 6 to 43 MiB before.

**Cost.** Not measured.
