# Resumes beside changes of members and keys

## Problem

Independent tests by models showed two gaps. A server could not enter a resume whose signers its log did not end with (ops-16, history-20). And a home that remembered a change
which no log had any more refused the surviving log (core-21, ops-32, ops-33). To such a server, a true resume by the earlier members and a forgery with their retired keys look alike.

## How an absent server learns the signers

| Option | Result |
|---|---|
| Only the home's `configurations.json` | Rejected. A member that was down during the change has none |
| `follow`, download, then `finish` | The workaround in 0.4.0. It accepts the plan unchecked |
| Append the chain to `plan.bin` | The first design. 0.4.0 refuses trailing bytes, so a federation with both releases could not resume |
| A separate `chain.bin` | **Chosen.** It verifies from the genesis, and older releases ignore it |

Such a server cannot replay the plan. It has signed nothing that the plan could void, unless its write-ahead log is of the plan's members, which is a refusal.

## When a transition is void

| Option | Result |
|---|---|
| Ignore the home's chain on an empty disk | Rejected. Retired keys could then give every restored server another history |
| Trust any certificate of a later epoch | Rejected for the same reason |
| Only an operator's command | Rejected. An ordinary restore from an old backup would need it |
| `f + 1` keys of the newest members among the signers, and otherwise the operator | **Chosen.** Clients and mirrors use the same rule, in `chain/retirement.rs` |

The download before a resume has no later epoch to point to, so it uses the rule alone, and only after it has stalled. A server whose peers have the newer log behaves as before.

The first fix passed all scripts, and still failed where the surviving log was pruned: a joiner accepted only a snapshot at or after its target, which was the lost transition. It now takes an earlier one in that state.

A wrong guess: the first test of retired keys expected an empty log, and found one entry. With a log that short, the DAG probably still had the commit, so the server computed it. The tests now let the DAG pass the entry first.

**Limit.** The rule needs `f + 1` of the larger member set. After four members have become ten, or most keys have been replaced, the operators must run `--discard-changes-after`.
