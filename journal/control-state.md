# The control state is bounded by members, and restored from two unverified copies

## Problem

Execution, download, restart, resume and audit must compute one state from control records. Faulty members put records in their own batches, beyond
every quota, and a restart cannot read a log of years.

## Changes to the design

| Design | Flaw | Rule |
|---|---|---|
| A proposed key may announce | A faulty member names 50 new keys in each proposal, each with a fresh quota. An unverified small-order key lets anyone sign | Only keys of passed proposals and verified requests are authorized |
| Passing is final | A mistaken change retries for up to 44 days, and blocks an urgent one for up to 16 at a time | `f + 1` no votes cancel it. That many could have kept it from passing |
| Votes lapse | It was open whether a queued proposal keeps the authority of departed members | It returns to voting if it lacks the new quorum |
| One open proposal | A typo would block its member for 30 days | A new proposal replaces one that has not passed |
| One request a day | An invalid one had no effect, so it could repeat its 2.7 ms of verification | A void request is stored, and uses up the day |
| The operator key starts as the identity key | After a rotation the retired key would still sign requests | It follows the rotation unless it was set |
| A key announces a member ID | Alternating IDs would replan the queue for each record | The first one is fixed while the key is a candidate |
| Every server announces | A new federation's first `n` positions would tell nothing | A member counts as having the active version, and announces only a difference |

An announced address does not replace the configured one. Either can be outdated, and the configured one can be a private route, so attempts alternate.

## Restart

| Option | Why not |
|---|---|
| The state in every stored certificate | 106 kB for each commit at 400 members |
| A write after each change, ordered behind the log's fsync | A faulty member forces one for each commit. A crash before the write replays everything since the previous change, which can be months |
| An index of control positions | Another derived file, and it reads entries that pruning will delete |
| Two alternating copies at fixed intervals of positions (chosen) | |

The certified digest decides whether a copy is right, so the write needs no order with the log, and no care for a discarded branch. If a copy
already has that digest, the start reads nothing. Otherwise it reads about 225,000 entries, a sixteenth of what the replay set reads.
Damage that cuts the log below both copies costs a replay from position 1, unless one has the digest of the new end.

## Cost under a flood

`flood_of_f_members_neither_grows_the_state_nor_repeats_verification`, three runs of an optimized development build at a load average of 56 on 32 cores.
133 of 400 members each send a proposal of 50 descriptors, a vote, a rotation and three announcements in every pass.

| Item | Result |
|---|---|
| Encoded state without records; under the flood | 106 kB; 2.28 MB, constant |
| The day's first pass, which verifies 133 descriptors | 399, 450, 481 ms |
| A later pass, with the encoding and hashing of its 2.2 MB of events (best of 20) | 8.4, 8.7, 8.9 ms |
| Copy and digest of a commit that has a record (best of 20) | 84, 88, 94 µs |

The digest covers a proposal through its event ID, and copies share the actions, so a commit does not pay for the 2.28 MB.
Descriptors are verified on the ledger's thread. Faulty members can therefore delay one commit a day by about 0.4 s.

2,000 random schedules with control events passed (`simulate --seeds 1000..3000 --control-events`). The load is an option, because it would
change the schedule of every recorded seed.
