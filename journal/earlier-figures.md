# Figures of earlier releases

The [current figures](../docs/benchmarks.md) have the targets and the methods.

## Replaced rows

| | Setting | Figure | Required | Met |
|---|---|---|---|---|
| T1 | The same with 10% offline, 24 s (`636d899`) | p99 1.85 s | p99 ≤ 2 s | Not shown |
| T8 | With IFMA, last measured before format 5 (`7e359d8`, `2386fac`) | p99 1.1 to 2.3 s in five runs; 0 to 0.104% refused † | p99 ≤ 3 s | Not shown |
| T10 | With IFMA, last measured before format 5 (`7e359d8`, `2386fac`) | p99 3.2, 3.8 s; none refused † | p99 ≤ 5 s | Not shown |
| T16 | The same among 400 wide-area servers, 24 s (`636d899`) | None refused, and a p99 of 3.8 s for that server. The median point read takes 1.8 s, 1.4% of them fail, and a subscriber lags by up to 15 s | | |

† Other tenants change both. When an earlier build (`56c5e08`) lost 7 to 41% of its CPU time to them, T8 had a p99 of 2.2 to 4.6 s and refused up to 13%,
and T10 had 5.4 to 18 s and refused up to 40%. Beside other test clusters, some runs did not complete.

| Behaviours at 400 servers | p99 | p99.9 | Worst origin's p99 | Refused |
|---|---|---|---|---|
| `equivocate-in-turn,no-acks,drop-retries` without IFMA, beside one very slow host (`4d900e0e`) | Over 15 | **over 15** | **over 15** | **58%** |
| `flood-within-rules` under CUBIC | 9.1 | **9.9** | **10.8** | **6%** |

## Comparison with release 0.3.0

The builds alternated on a quiet Zen 3 machine, which has no IFMA. The baseline is the first complete version, `b2ed9ed`. 0.4.0 is `cd5f9f61`, except for T11 and T12 (`b7d16239`)
and the light load of T19 (`cafa1fc5` or later). No run of 0.4.0 had a violation. In T10, one run of 0.3.0 had one, and one of the baseline had 46.

| Figure | Baseline | 0.3.0 | 0.4.0 |
|---|---|---|---|
| T8: saved a second. The rest is refused | No report within 80 s | 8,766; 8,917; 11,757 | 10,911; 18,455; 13,848 |
| T8: p99, s | | 4.7; 4.9; 4.6 | 10.6; 4.8; 7.8 |
| T8 with `TMPDIR=/dev/shm`: saved a second | | | 19,373; 22,251; 21,576 |
| The same: p99, s | | | 3.9; 3.5; 3.3 |
| T9: p99 at 65,000/s, s | | 3.6; 2.1; 2.0 | 6.0; 2.4; 2.1 |
| T9: refused of 650,000 | | 7,155; 0; 0 | 7,285; 294; 0 |
| T10: p99, s | Over half of the events had no outcome | 13.5; 11.3; 10.8 | 8.5; 8.5; 7.3 |
| T10: refused of 40,000 | 238; 76; 335 | 21,860; 21,665; 17,815 | 16,125; 14,453; 9,314 |
| T11: seconds until `current` | | 14.7; 13.8; 15.7 | 2.5; 2.6; 1.4 |
| T11: seconds until the proofs are verified | | 23.3; 21.1; 22.9 | 14.2; 17.8; 16.2 |
| T12: seconds until the first read | | 1.9; 1.4; 0.6; 0.6; 0.7; 0.8 | 1.6; 1.6; 1.3; 1.1; 0.6; 1.2 |
| T12: seconds until `current` | | 4.0; 4.3; 2.8; 2.7; 2.6; 3.1 | 2.3; 3.3; 2.7; 2.5; 1.4; 3.3 |
| T16: µs a submission on the main, API and worker threads | | 82; 81; 75 | 57; 58; 54 |
| T16 with readers: refused events | | 24,094; 33,371; 11,159 | 0; 0; 0 |
| T19: µs a bulk event, without the 2.5 to 2.9 of sealing | 39.7; 40.3; 39.4 | 35.3; 34.3; 30.2 | 17.6; 14.2; 12.9 |
| T19: cores at 10 events/s | | 0.49; 0.48; 0.55 | 0.061; 0.073; 0.070 |
| T19: p99 at that rate, s | | 0.21; 0.19; 0.13 | 0.68; 0.68; 0.66 |

CPU time limits T8 in 0.3.0. In 0.4.0 the one disk does, because each server [writes each event twice](server-cost.md#what-100-servers-on-one-disk-write).
In T11, 0.3.0 downloads every entry, at 1.1 to 1.3 million a second. 0.4.0 installs a snapshot, and then gets the older entries at `history_bytes_per_second`.

## Comparison with release 0.2.0

100 servers on one 32-core AMD EPYC machine: `rampart cluster up --servers 100 --day-seconds 20 --accounts 1000000`, and then
`rampart-testbed bench --rate 5000 --seconds 25`. The commits ran alternately, and no run had a refusal or a violation. The latencies overlap. The median CPU time of a whole run is 1.2% above that of 0.2.0.

| Commit | p50, ms | p99, ms | Cores a server | Largest resident size, MiB |
|---|---|---|---|---|
| `3138a72` | 848, 714, 695 | 1,353, 1,304, 1,061 | 0.27, 0.27, 0.27 | 131, 127, 126 |
| `ed6aad5` | 818, 738, 723 | 1,366, 1,317, 1,234 | 0.27, 0.27, 0.27 | 95, 95, 97 |
