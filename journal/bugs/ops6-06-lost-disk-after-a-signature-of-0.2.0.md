# ops6-06: a lost disk that had signed with 0.2.0 counted as intact in later attempts

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** a new attempt with only the new program voided 20 receipts without a warning.
- **Cause:** entering an epoch clears the mark of a lost disk, and the `sign` of 0.2.0 enters it.
- **Fix:** every server that has entered an epoch whose first block it lacks counts as lost. It has discarded the records of the epoch in which its log ends.
- **Test:** `a_signer_of_the_previous_release_counts_as_lost_in_later_attempts`.
- **Cost:** an intact server in that state counts as lost too, so a resume can need more of the absent servers.
- **Rerun:** the original script holds.
