# Where the time goes at full size

## First question

With 400 servers, the crash of 133 stops the rounds for about 2 s, and neither 31 processes nor the model show that. Metrics that are sampled every 2 s could not explain it.
What does each server wait for in each round, at the crash, under `reveal-to-one` and under a flood? A temporary patch records every change of each server's rounds, wait and commit indexes.
The smallest cluster with 400 servers and hosts that lose CPU time to other tenants has 100 hosts of 8 vCPUs.

## Second question

Do the fixes for dials, invalid shares, retries, slow servers and hidden vertices hold at 400 servers beside very slow hosts, and what do follower mode, Z2's longer rounds and Reno each gain there?
The same size answers that. Its hosts were all fast the first time, so busy loops of real-time priority take 55% and 40% of each vCPU of two honest hosts, in slices of about 20 ms.

## Third question

Where do 1,000 servers spend their time now, and do the changes for floods hold with two servers on a host? Both need 200 hosts of 6 vCPUs.
