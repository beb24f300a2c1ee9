# The resume's decisions are in the core, and the simulator runs them

## Problem

The resume was 1,800 lines in the command line, mixed with paths and warnings. The simulator could not run it, so no test combined it with liars,
with a crash between two particular writes, or with a change of members.

## Options

| Option | Result |
|---|---|
| Run the resume over the peer links, as a third input of `ConfigurationSwitch` | Servers of different epochs have no links, and the steps need an operator's decision on a stopped server. It would also replace the released commands and files |
| A machine with inputs and outputs only | A step reads up to `n` exports of 2 GiB one at a time, and executes commits on the stored log. Each read would become a state |
| A machine whose blocking calls of a host are its only effects, as with the ledger and its store (chosen) | The command line keeps 300 lines of files and arguments. All 105 tests of the resume passed with only their calls renamed |

The five files of a resume's state stay, because two must outlast `data/` and three must be lost with it. The machine sees them as one `ResumeRecords`,
and changes them through one `ResumeWrite` at a time, between any two of which the simulator cuts the power.
It shares the execution of commits, the final commit, the member's context and the first write of an empty DAG with the live switch.

## What the simulator found

One transition certificate is withheld, the old members resume at the uncertified final commit, and the next members are disjoint from them.
The old members started epoch 1 there, while the next members ran in epoch 0.

| Effect | Seeds |
|---|---|
| A next member that met the old ones first followed them to epoch 1, and could not return | 2 of 24 |
| A later resume of the next members started epoch 1 again, with another first checkpoint | 23 of 300 |

I first took this for a matter of the operators' procedure, and let the stray member delete its data. The second effect showed that it breaks rule 1 of R6,
whose argument needs intersecting quorums. The design's rule, that nobody enters that epoch, has the same flaw, because the checkpoint still exists.

The signers now certify the final commit's own checkpoint, which they have computed anyway. They still bind themselves to a later epoch, so that an abandoned shorter plan gets no commit.
The cost is a second resume if the next members' quorum needs them. All three simulator tests then passed the seeds 0 to 299.
