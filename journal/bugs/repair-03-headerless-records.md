# repair-03: format 5 repaired less than 0.3.0 behind damaged headers (fixed)

- **Found by:** a model's comparison of the repair tests with those of release 0.3.0.
- **What the port had weakened:**

| Test | 0.3.0 | After the port | Now |
|---|---|---|---|
| Bytes that the repair of one entry reads | Under 8,000 | Under 30,720; it read 20,833 | Under 8,000 |
| The same header is damaged on all servers (four tests, and the coin tests) | Repaired | The damage was deleted from the tests. With it, four never finished | Repaired |
| Each group's only copy has lost its first header (two tests) | Repaired | The same | Repaired |
| A sole server loses a header, and the days and verdicts behind it | Recomputed | Deleted | Repaired |
| Random repairs | 60 s for two kinds of bodies, and the timeout for the others | 60 s for all | Unchanged |

- **Reads:** each repair read its whole stripe before and after, which is 1 MB twice at the default size. It now reads the recorded damaged range.
  That range can be incomplete, and ten random tests failed until a comparison with the root also listed the rest of the stripe.
- **Headers:** the position of a record follows from its slot, its predecessor or its successor, so no order is guessed. The payload is only a candidate, which a fingerprint or the root must prove.
- **Peers:** without fingerprints, a root needs all entries of its block at once. `UnverifiedEntries` therefore carries such payloads in `salvaged_runs`, where a wrong one does not count against its sender.
  The mark alone was not enough: where the predecessor is destroyed too, the record is found from its end.
- **Days and verdicts:** the neighbouring entry implies the day. Each tag is tried against the record's checksum and the fingerprint. If both are lost, the root is tried for 32 selections that differ in one entry.
  Executing the block again, as 0.3.0 did, was rejected: it needs the state before the block, which a stored stripe lacks.
- **Limits:** [journal-02](journal-02-two-entries-without-verdicts.md) and [repair-02](repair-02-liars-outvote-honest-copies.md).
