# doc-13: reads on the busiest of 400 servers were slow (open, without a test)

- **Found by:** T16 of [the benchmarks](../../docs/benchmarks.md), at `636d899`: 1.4% of point reads failed, and a subscriber lagged by 15 s. That run was not traced or repeated.
- **No test:** the simulator and the model have no HTTP API and no readers. Their busiest server takes a quarter of the submissions in every test of the model.
  `benchmarks/public_server.py` has the readers but not 400 peers, and its later runs had a median point read of 19 to 41 ms.
