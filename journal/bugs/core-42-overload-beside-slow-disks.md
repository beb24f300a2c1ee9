# core-42: admitted events took 6 to 8 s in an overload beside slow disks (not reproduced)

- **Found by:** an independent test by a model. Four servers with a link rate of 300 kB/s and fsyncs of 100 to 150 ms got 1.3 times their capacity. The p99 exceeded 5.5 s in 7 of 9 runs, and in none of 9 of release 0.4.0. A compiler shared the cores.
- **Suspects:** the storage window's longer target, the allowance after a pause, and the rule that closes admission in a stall.
- **Repetition:** on reserved cores, three concurrent runs for each build, after the [change to forwards at avoided relays](K25-wide-vertices-without-acknowledgements.md). No suspect makes a difference beyond the spread.

| p99 of the receipts, s | Fsyncs of 150 ms | Fsyncs of 280 ms |
|---|---|---|
| Release 0.4.0 | 3.8 to 3.9 | 4.6 to 5.0 |
| This release | 3.9 to 4.2 | 4.8 to 5.2 |
| Without the allowance | 3.7 to 3.9 | 4.8 to 5.1 |
| With the earlier target | 3.9 to 4.1 | 4.9 to 5.4 |
| Without all three | 3.8 to 3.9 | 4.6 to 5.1 |

Whether competition for the cores or the forwards caused the first results is not known.
