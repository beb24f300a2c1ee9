# JSON pages against release 0.4.0

**Problem.** A comparison reported JSON pages 6 to 14% slower than in 0.4.0.

No code that runs for each entry has changed since then: not the read of a segment, `JsonEntry`, or the encoder. A page takes one more read lock, for the operator's erasures.
The build profile has a larger effect. One server with 40,000 entries answered pages on two cores of a busy machine; the versions alternated nine times.

| CPU time for an entry in µs: median (range) | Pages of 100 | 1,000 | 10,000 |
|---|---|---|---|
| 0.4.0, the release profile with thin LTO | 3.6 (3.2 to 4.7) | 2.5 (1.9 to 3.0) | 2.4 (2.2 to 2.6) |
| 0.4.0 without LTO, 64 codegen units | 4.4 (3.6 to 6.5) | 3.5 (2.7 to 3.6) | 3.1 (2.9 to 3.5) |
| 0.5.0 at `a85bc54b`, the same | 4.1 (3.3 to 6.6) | 3.3 (2.2 to 3.6) | 3.2 (2.8 to 3.5) |

With one profile, the versions differ by -6 to +3%, which is within the noise. Nothing was changed. A build of 0.5.0 with LTO was not measured, so compare releases only with equal profiles.
