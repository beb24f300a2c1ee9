# A quorum seals a stub if no member supplies the body

## Problem

Operators can erase a body on their own servers. If all did so before its segment was sealed, sealing and pruning stopped for good, unless the federation had an erasure policy ([erase-01](bugs/erase-01-all-servers-erase-an-unsealed-body.md)).
The likeliest case needs no haste: a segment takes days to fill, and each restart encodes it again from the stored entries.

## Options

| Option | Why not |
|---|---|
| `rampart erase` keeps the body until its seal | The command could return without having erased anything, for months at a low load |
| A quorum of members approves an order | The cleanest rule, but it changes execution. Federations run version 8 until a proposal passes, and new ones start there |
| Each member decides, and the seal's quorum agrees (chosen) | A seal holds only digests, so execution stays as it is. The price is that tables can differ |

## Rules

- A member leaves a body out if all members have sent its stub. With absent members it needs a quorum of stubs, its own operator's erasure and a minute. So `f` liars and one eraser cannot drop a body that an absent member has.
- A server whose table differs from the sealed one replaces it. Release 0.4.0 halts instead, so nothing is left out before protocol version 9 is active.
- If votes differ for 8 s, a member with an erased body in that segment encodes it again. It first replaces its vote by one that nobody can join, because a late vote could otherwise seal fragments that it has overwritten.
- A new generation of an unsealed segment copies no fragments, because those can differ between members.
- A later generation takes a stripe with an omitted body from the shards, so that a member that has the body computes the same table.

## Wrong guesses

- **It suffices that all members have announced version 9.** Mirrors announce nothing, and a member may go back ([fix-71](bugs/fix-71-omission-halts-release-0.4.0.md)).
- **A table of another length shows an omitted body, so any other difference can still halt.** A stub has the length of an entry with a body of 32 bytes.
- **Encoding again needs no other change.** The rule that skips a blocked segment took the member's own earlier snapshot for a downloaded one, and the member voted as before.
