# Bugs

One file for each bug, named by its ID. Open ones are in the README's [known issues](../../README.md#known-issues).

## Checks of the merged fixes

| Check | Commit | Result |
|---|---|---|
| `simulate --seeds 73000000..73020000` | `ceb1be9` | All 20,000 runs pass |
| `simulate --seeds 91000000..91020000` | `de1d044` | All 20,000 runs pass |
| `simulate --seeds 94000000..94020000` | `e40c072` | All 20,000 runs pass |
| `simulate --seeds 95000000..95020000` | `22569fe` | All 20,000 runs pass |
| `simulate --seeds 116000000..116100000` | `be5f392` | 99,999 runs pass. Seed 116021205 shows seed-02 |
| `simulate --seeds 118000000..118020000` | `93fe9f3` | All 20,000 runs pass |
| `simulate --seeds 118100000..118120000` | `e392569` | 19,999 runs pass. Seed 118105567 is seed-04 |
| `simulate-wide-area --servers 400 --rate 30000 --round-interval-ms 200 --seconds 5`, without faults | `e8f408a`, `be5f392`, `93fe9f3`, `e392569` | A prediction: p50 1.32 s, p99 1.72 s, none refused |
| 100 processes under load | `e392569` | See [the benchmarks](../../docs/benchmarks.md#comparison-with-release-020) |
| 100 processes, 5,000 events a second for 25 s, one run | `22569fe` | All 124,724 events saved, and no violation |
| The same, three runs alternating with `3138a72`, on a busy host | `ce8f169` | All saved, and no violation. p50 865, 1,047 and 1,061 ms against 885, 806 and 953; p99 1,552, 1,680 and 1,768 ms against 1,512, 1,403 and 1,555 |

No fix was run on separate machines.
