# Where the time goes at full size

## First question

With 400 servers, the crash of 133 stops the rounds for about 2 s, and neither 31 processes nor the model show that. Metrics that are sampled every 2 s could not explain it.
What does each server wait for in each round, at the crash, under `reveal-to-one` and under a flood? A temporary patch records every change of each server's rounds, wait and commit indexes.
The smallest cluster with 400 servers and hosts that lose CPU time to other tenants has 100 hosts of 8 vCPUs.
