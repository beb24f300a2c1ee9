# K30: `cluster up` started more servers than the memory holds

- **Found by:** an independent test at scale, by a model.
- **How it showed:** 1,000 servers became `current`, and by extrapolation needed 200 GB minutes later. Memory grew by 2.2 kB for each vertex on each server, and 400 servers took 32 GB.
- **Cause:** nothing checked or stated the need.
- **Fix:** `up` computes `N² × (2 gc_depth + 10)` × 2.2 kB, and refuses more than the machine has. It does not read a control group's limit. The latency of 1,000 servers remains open.
- **Test:** `up_and_down_refuse_invalid_arguments`.
- **Cost:** 1,000 servers need a larger machine or a smaller `--gc-depth`.
