# Bugs

One file for each bug, named by its ID. Open ones are in the README's [known issues](../../docs/known-issues.md).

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
| `simulate --seeds 130000000..130100000` | `c160628` | 99,999 runs pass. Seed 130045270 is seed-06, an error of the checker |
| `simulate --seeds 132000000..132100000` | `2133c58` | All 100,000 runs pass |
| `simulate-wide-area --servers 400 --rate 30000 --round-interval-ms 200 --seconds 5`, without faults | `e8f408a`, `be5f392`, `93fe9f3`, `e392569`, `ed6aad5` | A prediction: p50 1.32 s, p99 1.72 s, none refused |
| 100 processes under load | `ed6aad5` | See [the benchmarks](../earlier-figures.md#comparison-with-release-020) |
| 100 processes, 5,000 events a second for 25 s, one run | `22569fe` | All 124,724 events saved, and no violation |
| The same, three runs alternating with `3138a72`, on a busy host | `ce8f169` | All saved, and no violation. p50 865, 1,047 and 1,061 ms against 885, 806 and 953; p99 1,552, 1,680 and 1,768 ms against 1,512, 1,403 and 1,555 |
| An independent checker of clients' requests under faults, on 4, 7, 10 and 100 processes | `ed6aad5` | No violation in five runs. It checks safety and recovery, not the 5 s |
| Eight upgrades of clusters that 0.1.0 and 0.2.0 wrote under load | `006fa04` | All 6,069 receipts verify and are in every log |
| 123 cases of the independent tests of 0.2.0 | `ed6aad5` | 118 hold. K19, K23, K24 and K26 show their open bugs. The set-up of K4, also open, failed twice on its race |
| The 18 short storage and ledger cases of those | `2133c58` | All hold |

No fix was run on separate machines. The case scale/03 has no result: its 267 processes exceeded the machine's limit on threads.

## Adapted cases

Where a fix changes a step of a case, a copy of the case takes the new step. The cases of the last six rows still show their bugs on `3138a72`.

| Cases | Adaptation |
|---|---|
| All that recreate `new-server` | They also delete the home's `stamp.json` |
| K22 | It counts allocated blocks, not file lengths |
| scale/02 | Release 0.2.0 creates the 1,000 homes, and the limit on open files is 2,000 higher, as the changelog requires for named peers |
| storage/03, operator/04, 04b, 04c and 05 | They delete both stamps after a move or a restore. A detected copy no longer forks the log |
| K2, operator/01, review/02 | They pass the printed `--discard-after` in their set-up. A second case of K2 withholds an export |
| review/02 | It also restores the void day proof that `finish` archives |
| operator/01b | It expects a refusal only where the log is still short |
| operator/08 | It reads the whole log before the audit, because only a read finds the corrupt entry |
| operator/09 | It expects each step to refuse root, and repeats it as the owner |
