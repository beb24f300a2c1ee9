# A switch replaces only the consensus machine, and repeats the start-up handshake

## Problem

A passed change of parameters could not take effect. It must do so without a restart, and without a lost event, a twin or a shortened day.

## Changes to the design

| Design | Rule, and why |
|---|---|
| `ready` names the configuration's digest | It names the change ID. A retried change has the same digest, so a late record of an aborted attempt would count |
| A process skips R2 if it has stored evidence from the old log | Each DAG starts with R2, without the grace period if the process was signing. That costs one round trip, and needs no evidence and no further file |
| Consensus messages flow while both ends announce one number | Each message has a tag of 5 bytes, and none in configuration 0. Links reorder and delay messages, and one vertex of the other DAG would get its honest sender banned. A peer's first tagged message makes the machine repeat what a new link gets |
| A server stores no state until its chain has reached it | The entries determine the chain's changes, and certificates are fetched afterwards |
| A day's shares are collected again | They are kept |
| Nobody enters an epoch that starts at an uncertified final commit | All enter it, in the next configuration |

The last three hold only while the certificate keys stay the same. So does the verification of evidence and fork proofs under the genesis keys,
and the argument for freshness. A change of members must replace those, and must end freshness reports at the final commit.

## Where the chain is stored

| Option | Result |
|---|---|
| In the log. A download ends a block at each final position, and requests that position's certificate | Built first. 4 of 8 simulator tests failed, because the store keeps only some certificates. I had assumed that it keeps all. Nothing would replace a damaged one either |
| One file for each transition, fetched like a day proof (chosen) | The download is unchanged, and the chain outlasts pruning. It adds one atomic file write to a switch |

The write-ahead log names its configuration in the epoch record that every group repeats, so its format is unchanged.

## Measurements

10 servers of an optimized development build on loopback, at a load average of 15 to 22 on 32 cores. `bench --rate 5000 --seconds 30` ran
once, during five changes of `gc_depth`. The pause is the longest time without a new position on one server, within 0.5 s of its switch, polled every 10 ms.

| Item | Result |
|---|---|
| Pause | 78, 90, 78, 77 and 88 ms |
| Events | 150,521 saved; none refused or unknown; 410 duplicates dropped, summed over the servers |
| Latency | p50 76 ms, p99 140 ms, at most 224 ms |

A new DAG has measured no load, so it started with the light interval. With the intervals of 400 servers, seven nearby simulated servers paused for 1.35 s.
They pause for 0.83 s since the first two waves take the shortest interval.

No wide-area run has measured a switch.

`simulate --switches` passed 1,499 of the seeds 1000 to 2499. Seed 2350 failed in an injected read outage at a start, and passes since the simulated
disk lets such an outage spare bytes beyond a file's end. With `--control-events` too, the seeds 3000 to 3799 passed.
