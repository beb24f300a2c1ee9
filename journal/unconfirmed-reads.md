# Reads of a server that may have missed an erasure order

## Problem

E4 says that no server serves a body 60 s after its order is approved. P5 and the manual say that a restarted, halted or isolated server serves its stored log, labelled with its position.

**Both cannot hold for a server that reaches nobody.** Take two runs: in one all its peers have stopped, and in the other they have continued without it and approved an order.
The server has the same inputs in both, so it gives the same reply. The first run requires the entry, and the second forbids it. That is the rest of erase-05.

## Options

| Option | Decision |
|---|---|
| Refuse unless the log is confirmed, with a setting to serve it | Built, and undone. It kept E4, but a halted server and a mirror without upstreams refused all entries after 60 s, which is fix-62 again. A labelled reply is true at its position, so the reads take priority |
| Refuse until `current` | Nobody could read a federation that has lost its quorum |
| Serve stubs instead of refusing | A client accepts a stub once all its servers have sent it, so applications would store stubs of bodies that nobody has erased |
| Pass every refusal on from mirror to mirror | Two mirrors of each other would refuse for ever |
| Refuse while unconfirmed and a download makes progress, here or on all connected upstreams (chosen) | A server that downloads a longer log serves no body, and one that cannot stays readable. Reads wait for that download after a start or a [pause](bugs/fix-113-paused-server-serves-erased-body.md) |

## Confirmation

A server without a DAG downloads all the time and is never `current`, so it refused reads under any load. That includes a removed server, which now [follows the orders](bugs/doc-05-other-copies-of-an-erased-body.md).
It now asks the members for their heads, which 0.4.0 answers. Each quorum includes one of any `f + 1`, so they suffice, also without a quorum.
With more than `2f` reachable members, all but `f` of them must agree, so `f` liars can neither confirm an old log nor prevent a confirmation. This runs only with a policy, and only while consensus has given no proof for 10 s.

A mirror needs no new message. `staleness_ms` had no meaning in a reply that is not `current`. It now carries the age of the confirmation, or its largest value during a download. Ages add up along a chain, so a cycle of mirrors expires.

## Limits

- The mirror of a mirror of a downloading server learns of that download only once the server's log grows.
- An upstream of 0.4.0 reports no download, and no confirmation unless it has been `current`.
