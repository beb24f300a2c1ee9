# How a server finds the federation again

## Problem

Independent tests by models stranded a server in five ways (core-11, core-13, core-17, doc-10, user-13). They have two causes.

1. The chain travelled only over links, and a link needed a key from the chain.
2. The log had no founder's address, and `peers` had no later member's.

## Keys: the options

| Option | Result |
|---|---|
| A member keeps its old identity keys for handshakes | Rejected. A rotation must delete them, and a replacement has none |
| Accept the unknown key as a provisional link, and request transitions as usual | Rejected. It needs a peer index, queues and bans for parties without any key |
| Fetch `/v1/configurations` from a member's API | Rejected. No server knows another's URL, and the API is on loopback by default |
| Send a page of the chain in the handshake | The first design. 384 incomplete handshakes could each hold 512 KiB, or 200 MB, without any valid signature |
| Send each transition's certificate first, with the digest of the next configuration | **Chosen** (M14). The receiver buffers 1 KiB until its newest members' signature has verified, so a server that is up to date never buffers more |

A marker in place of the hello starts the exchange. A server of 0.4.0 would report it as protocol version 0, so ALPN tells whether the other end implements it.

The exchange gives retired keys (journal-04) no new power. A server only ever extends its newest configuration, as it did over links. Whoever has `q` certificate keys of that configuration
also has identity keys, which are in the same files, and could already link to it. The holder of a retired identity key gets the public chain and no link. Any other key gets the epoch and the configuration number.

**A limit.** A transition that a resume has voided still verifies. Honest servers of an earlier epoch send none, and the ledger refuses one that its log contradicts. But anyone who has kept such a transition
can give it to a server whose log has not reached that resume, which took a faulty member before. Only a resume after more than `f` lost disks voids a transition.

## Addresses: the options

| Option | Result |
|---|---|
| Each founder announces its own entry of `peers` | The first guess. It misses a founder that is down until the others have left, which is one mode of core-11. It also publishes a possibly private address for ever, and makes other founders bypass the routes in their `peers` |
| Members announce each other's addresses in the log | Rejected. It changes the execution, so it would wait for the activation of protocol 9 |
| Send all addresses in each handshake | Rejected by calculation: 22 KB on each link at 400 members, or 9 MB for each server at each start |
| Ask one linked peer at a time, only for the servers that have no configured or announced address | **Chosen** (M15). A federation of founders with a quorum sends nothing, and dormancy does not matter |

A plain queue of hints would let one faulty member push out the only true address of an absent founder. So each peer has one slot for each server, and an address that two have named stays.

The first version asked only for missing addresses, and left outdated ones to the log, which a server can download from a single peer. That guess was wrong for three of four servers that move at once:
each linked to the fourth, none had a quorum, and so none could announce. A request now states the sender's `public_address`, and a server without a quorum also asks for the servers that it cannot reach.
