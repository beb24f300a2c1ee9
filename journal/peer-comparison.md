# Comparison with Mahi-Mahi, Tusk and Bluestreak

## Problem

T9 asks for twice the best peer at 100 servers. Earlier single runs gave Bluestreak 19,300 and Mahi-Mahi 14,200
transactions a second, so 40,000 looked sufficient. [The benchmarks](benchmarks-0.1.0.md#peers) have the method and the result.
There were two series: the first with Rampart at 669e5eb, and [the second](#second-series-at-0cf8a8a) at 0cf8a8a.

## The wrong guess

Rampart reached 48,200, but Bluestreak reached 48,000 and Mahi-Mahi 27,500, on 26 cores. The earlier figures were lower
bounds. The likely causes, none isolated: two runtime threads a process, and replacing the peers' per-transaction
metrics by a count for each send time. At 10 servers Mahi-Mahi carried 784,000 against an earlier 250,000, and the search
ended before it found the limit.

Twice Bluestreak is 96,000 a second, or 2.5 GB/s of payload for 100 copies. No run saw this disk write more than 1.9 GB/s.
A system that syncs one full copy on each server cannot reach the goal here. Bluestreak wrote only 0.4 GB/s of its 1.2 GB/s during a run.

## Changes to Rampart

| Change | Effect |
|---|---|
| [Writing each payload once](payload-written-once.md) | Halves the payload writes. Every rate run had it on, so its own gain in throughput is not measured |
| Round interval 100 to 200 ms, 2 workers to 1, client groups 50 to 100 ms, all at once | 100 servers: 22,500/s at p99 4.8 s on 21 cores became 31,700/s at 3.0 s on 16 cores |
| Round interval 38 to 110 ms, 1 worker, client groups 20 to 50 ms, at 5,000/s | 100 servers: p99 2.4 to 2.9 s became 1.15 to 1.2 s |

Longer rounds lowered the latency. The default interval assumes a core for each server; with a quarter of one, rounds take
all the CPU and payloads wait behind them.

At its limit with 100 servers Rampart uses 18 to 19 of 26 cores and must write 1.3 GB/s, so the disk is the suspect. That is not
proved: 50 servers carried 1.5 GB/s of payload. At 32,000/s the threads' shares of the whole machine were consensus 19%,
ledger 15%, network 11%, batch decoding 7% and the write-ahead log 4%. No function exceeded 4%.

At low load Rampart takes about 10 rounds at 50 and 100 servers, and 90 ms at 10, where two peers take 10 ms. Its rounds are paced and
each waits for an fsync, and the coin, the acknowledgement round and the certificate are on the path.

## Tuning the peers

These trials ran on a busy machine with 10 or 16 validators, so only large differences mean anything.

| Trial | Result |
|---|---|
| Mahi-Mahi's leader timeout | Most rounds end by this timeout. At 10 validators and 200,000/s, p50 was 1.5 s with the default 250 ms and 0.12 s with 20 ms. The values for 50 and 100 are estimates |
| Bluestreak's dissemination | The default `pull` had p99 1.2 s, `push-useful` 3.7 s, and `push-causal` did not keep up |
| jemalloc in all three | No difference above the noise |
| mimalloc in Mahi-Mahi | At 100 validators it exhausted 125 GB. Each process reached 1.6 GB, which matches its 16 MiB buffer for each link becoming resident |
| Tusk | Its delays were not searched, so its figures are the least tuned |

Calibration at 50 and 100 servers beside other work gave nothing usable, so the search itself had to find the limits,
and it left few repeats.

## Every rate run of the first series

Rampart's round interval was 30, 100 and 200 ms at 10, 50 and 100 servers, with `write_payload_once`. At 10 servers it also had
`round_payload_bytes = 16000000`, `replay_window = 20000000`, `api_max_pending_event_count = 400000` and the default workers.
Its opaque latency at 5,000/s, as p50 / p99 in ms, was 91–94 / 107–116, 388–395 / 424–431 and 1,052–1,059 / 1,151–1,202.
With the default round interval, 100 servers had a p99 of 2.4 to 2.9 s, or 3.5 to 4.7 s with signatures.

Times are in ms, and `inf` means that too many transactions never completed. Runs of one system are in the order of time. Other processes
used at most 0.1 of the 26 cores, except in the first Tusk run at 100, which leftover idle servers disturbed (0.5), and in one latency run of
Rampart with default settings (1.0). The first Rampart run of each kind at 100 had the 100 ms interval. No run had a violation.

| Servers | System | Offered | Committed | Completed share | p50 | p99 | Cores |
|---|---|---|---|---|---|---|---|
| 100 | Rampart, opaque | 27,000 | 22,505 | 1.0 | 3,421 | 4,804 | 21.0 |
| 100 | Rampart, opaque | 32,000 | 31,749 | 1.0 | 2,240 | 3,013 | 15.7 |
| 100 | Rampart, opaque | 38,000 | 37,454 | 1.0 | 2,568 | 3,298 | 17.3 |
| 100 | Rampart, opaque | 46,000 | 45,534 | 1.0 | 3,072 | 3,804 | 18.8 |
| 100 | Rampart, opaque | 55,000 | 52,868 | 1.0 | 3,975 | 5,288 | 18.6 |
| 100 | Rampart, opaque | 50,000 | 48,205 | 1.0 | 3,973 | 4,944 | 18.4 |
| 100 | Rampart, opaque | 50,000 | 47,403 | 1.0 | 4,005 | 5,450 | 18.5 |
| 100 | Rampart, opaque | 50,000 | 48,565 | 1.0 | 3,984 | 5,013 | 18.3 |
| 100 | Rampart, opaque | 46,000 | 45,065 | 1.0 | 2,851 | 3,785 | 17.9 |
| 100 | Rampart, opaque | 46,000 | 44,475 | 1.0 | 3,164 | 3,952 | 18.9 |
| 100 | Rampart, signatures | 22,000 | 16,499 | 0.999 | 5,123 | 8,386 | 23.6 |
| 100 | Rampart, signatures | 26,000 | 23,251 | 1.0 | 3,533 | 4,295 | 23.7 |
| 100 | Rampart, signatures | 31,000 | 19,342 | 0.948 | 6,331 | inf | 23.9 |
| 100 | Rampart, signatures | 28,000 | 16,970 | 0.913 | 5,550 | inf | 23.8 |
| 100 | Bluestreak | 17,000 | 15,858 | 1.0 | 917 | 1,561 | 22.4 |
| 100 | Bluestreak | 24,000 | 23,488 | 1.0 | 755 | 1,349 | 25.7 |
| 100 | Bluestreak | 34,000 | 32,369 | 1.0 | 917 | 1,409 | 25.5 |
| 100 | Bluestreak | 48,000 | 43,474 | 1.0 | 1,873 | 3,059 | 25.7 |
| 100 | Bluestreak | 58,000 | 41,190 | 1.0 | 3,612 | 7,591 | 25.6 |
| 100 | Bluestreak | 53,000 | 43,240 | 0.998 | 3,324 | 5,340 | 25.6 |
| 100 | Bluestreak | 48,000 | 43,372 | 1.0 | 1,692 | 3,038 | 25.8 |
| 100 | Bluestreak | 48,000 | 48,000 | 1.0 | 2,346 | 3,449 | 25.8 |
| 100 | Mahi-Mahi | 13,000 | 11,687 | 1.0 | 2,053 | 2,671 | 22.4 |
| 100 | Mahi-Mahi | 18,000 | 17,897 | 0.994 | 1,900 | 2,534 | 22.6 |
| 100 | Mahi-Mahi | 25,000 | 23,844 | 1.0 | 2,208 | 2,860 | 23.9 |
| 100 | Mahi-Mahi | 35,000 | 3,527 | 0.101 | inf | inf | 25.6 |
| 100 | Mahi-Mahi | 30,000 | 27,541 | 1.0 | 2,244 | 2,983 | 23.7 |
| 100 | Mahi-Mahi | 32,000 | 24,355 | 1.0 | 4,298 | 7,970 | 24.7 |
| 100 | Mahi-Mahi | 30,000 | 25,802 | 1.0 | 4,232 | 7,023 | 24.9 |
| 100 | Tusk | 5,000 | 0 | 0.0 | inf | inf | 25.3 |
| 100 | Tusk | 1,000 | 0 | 0.0 | inf | inf | 26.1 |
| 50 | Rampart, opaque | 85,000 | 85,042 | 1.0 | 1,488 | 1,851 | 17.4 |
| 50 | Rampart, opaque | 119,000 | 116,131 | 0.995 | 2,720 | 3,911 | 20.1 |
| 50 | Rampart, opaque | 143,000 | 109,264 | 0.893 | 4,048 | 6,089 | 20.2 |
| 50 | Rampart, signatures | 58,000 | 39,061 | 0.711 | 1,922 | 4,435 | 22.7 |
| 50 | Rampart, signatures | 45,000 | 44,746 | 1.0 | 1,332 | 1,627 | 22.2 |
| 50 | Rampart, signatures | 51,000 | 48,884 | 1.0 | 1,735 | 2,072 | 23.3 |
| 50 | Bluestreak | 100,000 | 98,687 | 1.0 | 691 | 1,141 | 25.5 |
| 50 | Bluestreak | 130,000 | 63,451 | 0.729 | 2,304 | inf | 25.6 |
| 50 | Bluestreak | 114,000 | 93,481 | 1.0 | 1,907 | 3,502 | 25.5 |
| 50 | Mahi-Mahi | 70,000 | 69,054 | 1.0 | 623 | 834 | 20.4 |
| 50 | Mahi-Mahi | 98,000 | 97,658 | 1.0 | 692 | 915 | 22.9 |
| 50 | Mahi-Mahi | 130,000 | 16,057 | 0.178 | inf | inf | 25.6 |
| 50 | Tusk | 34,000 | 23,247 | 0.826 | 4,039 | 7,817 | 25.9 |
| 50 | Tusk | 20,000 | 16,671 | 0.834 | 4,453 | 8,096 | 25.7 |
| 50 | Tusk | 16,000 | 12,007 | 0.812 | 3,347 | 6,257 | 25.9 |
| 10 | Rampart, opaque | 400,000 | 400,219 | 1.0 | 622 | 930 | 16.4 |
| 10 | Rampart, opaque | 560,000 | 435,902 | 0.855 | 2,271 | 3,598 | 21.4 |
| 10 | Rampart, opaque | 473,000 | 452,196 | 1.0 | 1,585 | 2,287 | 19.4 |
| 10 | Rampart, signatures | 260,000 | 182,696 | 0.946 | 4,648 | 7,452 | 23.9 |
| 10 | Rampart, signatures | 183,000 | 182,962 | 1.0 | 1,628 | 2,926 | 22.9 |
| 10 | Rampart, signatures | 218,000 | 194,957 | 1.0 | 2,541 | 4,270 | 23.8 |
| 10 | Bluestreak | 420,000 | 420,000 | 1.0 | 63 | 940 | 23.1 |
| 10 | Bluestreak | 588,000 | 479,726 | 1.0 | 2,244 | 3,388 | 24.7 |
| 10 | Bluestreak | 706,000 | 413,922 | 0.884 | 4,275 | inf | 24.1 |
| 10 | Mahi-Mahi | 400,000 | 400,000 | 1.0 | 42 | 268 | 15.8 |
| 10 | Mahi-Mahi | 560,000 | 560,000 | 1.0 | 64 | 394 | 18.3 |
| 10 | Mahi-Mahi | 784,000 | 784,000 | 1.0 | 150 | 488 | 22.0 |
| 10 | Tusk | 500,000 | 305,206 | 0.753 | 3,253 | 7,224 | 20.5 |
| 10 | Tusk | 305,000 | 254,858 | 0.871 | 533 | 882 | 12.7 |

## Second series, at 0cf8a8a

The peers were rebuilt at the same commits, with rewritten patches and a new harness. Bluestreak repeated its earlier result:
48,000/s passes and 53,000 fails. Rampart's highest rate that passed three times rose from 46,000 to 60,000, and its p99 at 5,000/s and
100 servers fell from about 1.2 to 0.7 s. The rate runs also have longer rounds, so the gain in rate is not that of the code alone.

- **Rampart's limit varies between runs.** The first run, after the disk had rested, committed 82,800/s at p99 5.9 s. Later runs at 75,000 to 85,000 committed
  about 71,000. The one failure at 65,000 directly followed a rate run of a peer, and both passes followed latency runs. Writeback in the VM's host is the
  suspect, which is not proved. Rampart wrote 1.6 to 2.2 GB/s and left 5 or more cores idle. Bluestreak mostly wrote 0.4 to 0.5 GB/s and used every core.
- **Two tuning runs did better and are not in the result:** 77,900/s at p99 2.8 s with 100 servers, and 790,000/s with 1.2% refused with 10.
  They were single runs of earlier builds, outside the alternation and its 26-core limit. The series reproduced neither.
- **No run of Rampart at 10 servers was free of refusals.** No rate below 560,000 was tried.
- **Mahi-Mahi did worse than in the first series at every size.** At 100 servers and 5,000/s, one run completed 77%, one lost a validator, and one had p50 5.4 s.
  An extra 4 s before the load, from the third of these runs on, did not help. The cause may be in the new harness, so the benchmarks keep its better figures too.
- Tusk was not rebuilt.

All runs follow in the order of time. Those at 5,000/s lasted 3 s. Times are in ms, and Rampart's omit refused events. Other processes used at most 0.7 of
the 26 cores. No run of Rampart had a violation or an event with an unknown outcome.

| Servers | System | Round interval | Offered | Committed | Completed share | p50 | p99 | Cores |
|---|---|---|---|---|---|---|---|---|
| 100 | Rampart, opaque | 300 | 90,000 | 82,835 | 1.0 | 4,193 | 5,892 | 17.6 |
| 100 | Bluestreak |  | 48,000 | 42,017 | 1.0 | 2,395 | 4,112 | 25.6 |
| 100 | Rampart, opaque | 110 | 5,000 | 5,033 | 1.0 | 635 | 775 | 21.3 |
| 100 | Bluestreak |  | 5,000 | 4,615 | 1.0 | 577 | 938 | 25.1 |
| 100 | Rampart, opaque | 300 | 80,000 | 70,386 | 0.983 | 5,501 | 8,294 | 20.9 |
| 100 | Bluestreak |  | 53,000 | 41,229 | 1.0 | 3,922 | 6,717 | 25.9 |
| 100 | Rampart, opaque | 130 | 5,000 | 5,045 | 1.0 | 698 | 804 | 16.4 |
| 100 | Rampart, opaque | 300 | 85,000 | 71,767 | 0.987 | 5,390 | 8,738 | 21.0 |
| 100 | Bluestreak |  | 48,000 | 45,632 | 1.0 | 1,913 | 3,245 | 25.8 |
| 100 | Rampart, opaque | 110 | 5,000 | 4,899 | 1.0 | 605 | 686 | 18.1 |
| 100 | Bluestreak |  | 5,000 | 4,211 | 1.0 | 534 | 776 | 24.6 |
| 100 | Mahi-Mahi |  | 5,000 | 2,953 | 0.765 | 1,884 | inf | 22.6 |
| 100 | Rampart, opaque | 300 | 75,000 | 71,712 | 1.0 | 4,543 | 6,199 | 18.6 |
| 100 | Bluestreak |  | 48,000 | 43,306 | 1.0 | 2,081 | 3,436 | 25.4 |
| 100 | Rampart, opaque | 110 | 5,000 | 5,034 | 1.0 | 599 | 683 | 18.0 |
| 100 | Bluestreak |  | 5,000 | 4,475 | 1.0 | 516 | 798 | 25.2 |
| 100 | Mahi-Mahi |  | 5,000 | 1,338 | 0.268 | inf | inf | 17.7 |
| 100 | Rampart, opaque | 300 | 75,000 | 70,328 | 1.0 | 5,223 | 7,972 | 20.2 |
| 50 | Rampart, opaque | 40 | 5,000 | 4,950 | 1.0 | 228 | 265 | 17.5 |
| 50 | Bluestreak |  | 5,000 | 4,888 | 1.0 | 142 | 232 | 22.2 |
| 100 | Mahi-Mahi |  | 5,000 | 2,320 | 1.0 | 5,404 | 6,105 | 22.7 |
| 100 | Rampart, opaque | 300 | 65,000 | 65,016 | 1.0 | 2,645 | 3,700 | 18.7 |
| 100 | Mahi-Mahi |  | 28,000 | 6,922 | 0.247 | inf | inf | 25.7 |
| 100 | Rampart, opaque | 300 | 65,000 | 63,451 | 1.0 | 3,652 | 6,641 | 20.2 |
| 10 | Rampart, opaque | 5 | 5,000 | 4,957 | 1.0 | 65 | 75 | 14.6 |
| 10 | Bluestreak |  | 5,000 | 5,000 | 1.0 | 8 | 13 | 18.5 |
| 10 | Mahi-Mahi |  | 5,000 | 4,905 | 1.0 | 15 | 88 | 7.6 |
| 100 | Rampart, opaque | 300 | 65,000 | 65,039 | 1.0 | 1,846 | 2,669 | 15.5 |
| 50 | Rampart, opaque | 40 | 5,000 | 4,890 | 1.0 | 228 | 266 | 17.9 |
| 50 | Bluestreak |  | 5,000 | 4,878 | 1.0 | 136 | 218 | 23.5 |
| 100 | Rampart, opaque | 300 | 60,000 | 59,578 | 1.0 | 2,228 | 3,242 | 18.8 |
| 100 | Bluestreak |  | 48,000 | 42,599 | 1.0 | 1,999 | 3,388 | 25.7 |
| 10 | Rampart, opaque | 5 | 5,000 | 5,026 | 1.0 | 60 | 71 | 14.5 |
| 10 | Bluestreak |  | 5,000 | 5,000 | 1.0 | 8 | 12 | 19.0 |
| 10 | Mahi-Mahi |  | 5,000 | 4,977 | 1.0 | 10 | 70 | 10.6 |
| 100 | Rampart, opaque | 300 | 60,000 | 59,007 | 1.0 | 2,767 | 3,975 | 18.2 |
| 100 | Bluestreak |  | 48,000 | 41,659 | 1.0 | 1,864 | 3,282 | 25.8 |
| 50 | Rampart, opaque | 40 | 5,000 | 5,038 | 1.0 | 227 | 268 | 17.9 |
| 50 | Bluestreak |  | 5,000 | 4,870 | 1.0 | 122 | 186 | 24.2 |
| 100 | Rampart, opaque | 300 | 60,000 | 59,966 | 1.0 | 2,255 | 2,965 | 18.8 |
| 10 | Rampart, opaque | 5 | 5,000 | 5,023 | 1.0 | 58 | 68 | 14.1 |
| 10 | Bluestreak |  | 5,000 | 4,997 | 1.0 | 8 | 12 | 19.0 |
| 10 | Mahi-Mahi |  | 5,000 | 4,910 | 1.0 | 12 | 98 | 9.7 |
| 50 | Rampart, opaque | 150 | 140,000 | 137,474 | 1.0 | 2,542 | 4,277 | 16.1 |
| 50 | Bluestreak |  | 105,000 | 94,885 | 1.0 | 733 | 1,431 | 24.7 |
| 100 | Rampart, signatures | 300 | 30,000 | 28,963 | 1.0 | 2,220 | 2,911 | 24.7 |
| 50 | Mahi-Mahi |  | 98,000 | 77,185 | 0.788 | 1,214 | inf | 22.9 |
| 10 | Rampart, opaque | 50 | 700,000 | 532,978 | 0.814 | 1,571 | 2,071 | 18.2 |
| 10 | Mahi-Mahi |  | 784,000 | 632,819 | 1.0 | 2,409 | 4,141 | 23.6 |
| 10 | Bluestreak |  | 550,000 | 500,273 | 1.0 | 494 | 1,709 | 24.3 |
| 100 | Rampart, signatures | 140 | 5,000 | 4,944 | 1.0 | 812 | 1,048 | 21.3 |
| 10 | Rampart, opaque | 50 | 560,000 | 525,506 | 0.983 | 1,248 | 1,945 | 17.9 |
| 50 | Bluestreak |  | 115,000 | 72,648 | 0.985 | 1,503 | inf | 24.9 |
| 100 | Rampart, signatures | 300 | 36,000 | 28,864 | 0.916 | 4,154 | 5,941 | 25.5 |
| 100 | Mahi-Mahi |  | 25,000 | 23,536 | 1.0 | 2,558 | 4,482 | 24.0 |
