# A server that cannot confirm its log serves no entries

## Problem

E4 says that no server serves a body 60 s after its order is approved. A server that is halted or cut off cannot receive the order, and served its stored log (erase-05).
To that server, a federation that has stopped and one that has continued without it look the same. So it must give up either E4 or its reads.
Three fixes had tried to guess which case it was from the progress of its download (fix-62, fix-63, fix-82), and each left a gap (fix-83).

## Options

None of the rejected options was built in this form.

| Option | Decision |
|---|---|
| Refuse only while a download makes progress | The earlier rule. It breaks E4 on every isolated server, and its mirrors cannot tell that it refuses |
| Refuse until `current` | Nobody could read a federation that has lost its quorum |
| Serve stubs instead of refusing | A client accepts a stub once all its servers have sent it, so applications would store stubs of bodies that nobody has erased |
| Pass a refusal on from mirror to mirror | Two mirrors of each other would refuse for ever |
| Refuse unless `f + 1` members have no longer log (chosen) | Each quorum includes one of them, so they suffice without a quorum. A server that reaches fewer refuses, and its clients fail over |

The check uses the request for a peer's head, which 0.4.0 answers. It runs only with a policy, and only while consensus has given no proof for 10 s.
With more than `2f` reachable members, all but `f` of them must agree, so `f` liars can neither confirm an old log nor prevent a confirmation.

A mirror needs no new message. `staleness_ms` had no meaning in a reply that is not `current`, and now carries the age of the confirmation. Ages add up along a chain, so a cycle of mirrors expires.

## Costs and limits

- With a policy, a halted server refuses entries 60 s after its last proof, and so does a mirror without upstreams. `api_serves_unconfirmed_log` restores those reads. Federations without a policy are not affected.
- A server that reaches only `f` liars believes them.
- A mirror of a server of 0.4.0 gets no confirmation while the federation has no quorum.
