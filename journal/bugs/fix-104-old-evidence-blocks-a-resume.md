# fix-104: old evidence in an export blocked every pruned member's resume

- **Found by:** an independent test of the fix of journal-03, by a model. That fix caused it, and no release has it.
- **How it showed:** an archive still stored a certificate that a client had presented while it lagged. The others had pruned that position, and refused `plan`, `sign` and `finish`. By reading, a liar's export could have any old certificate.
- **Cause:** all evidence that a server could not compare was a conflict, whoever had supplied it.
- **Fix:** in an export it gives a warning. It still refuses the plan in a client's file or in the server's own `data/`. A real fork halts the exporter, whose proof then reaches the `data/` of every server that it links to.
- **Rejected on paper:** exporting no certificate that the own log extends. It binds neither a liar nor release 0.4.0.
- **Test:** `only_own_evidence_and_own_files_at_a_pruned_position_refuse_a_plan`.
- **Cost:** a pruned signer that the proof of such a fork has not reached signs after a warning.
