# repair-03: format 5 repaired less than 0.3.0 behind damaged headers (partly fixed)

- **Found by:** a model's comparison of the repair tests with those of release 0.3.0.
- **What the port had weakened:**

| Test | 0.3.0 | After the port | Now |
|---|---|---|---|
| Bytes that the repair of one entry reads | Under 8,000 | Under 30,720; it read 20,833 | Under 8,000 |
| The same header is damaged on all servers (four tests, and the coin tests) | Repaired | The damage was deleted from the tests. With it, four never finished | Repaired |
| Each group's only copy has lost its first header (two tests) | Repaired | The same | **Not repaired**: an expected failure |
| A sole server loses a header, and the days and verdicts behind it | Recomputed | Deleted | Only the header is repaired. A payload that is corrupt on every server stays lost |
| Random repairs | 60 s for two kinds of bodies, and the timeout for the others | 60 s for all | Unchanged |

- **Reads:** each repair read its whole stripe before and after, which is 1 MB twice at the default size. It now reads the recorded damaged range.
  That range can be incomplete, and ten random tests failed until a comparison with the root also listed the rest of the stripe.
- **Headers:** the position of a record follows from its slot or its predecessor, so no order is guessed. The payload is only a local candidate, which a fingerprint or the root must prove.
- **Open:** without fingerprints, a root needs all entries of its block at once, so payloads on different servers never meet. Sending them would let an honest
  server send wrong entries, for which the repair drops a peer. It needs a mark on such copies in `UnverifiedEntries`.
