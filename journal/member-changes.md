# Members change without a restart, because everything outside one DAG is indexed by member ID

## Problem

The live switch worked only while the members and their keys stayed the same. A change of members also needs a new coin key, links to servers
that are not members yet, and verifiers that follow the keys. [Membership](../docs/membership.md) has the rules.

## Indexes

| Option | Result |
|---|---|
| Restart the network at a switch | Every link repeats its handshake, and a leaving server loses the links over which it serves |
| Renumber every table at a switch | Messages and jobs in flight carry indexes, so each queue between threads needs a barrier |
| A process numbers member IDs as it learns them, and never reuses a number (chosen) | The network and the ledger never renumber. The switch translates at the boundary of the consensus machine |

Server sets have 1,024 bits, so a change is void if its present and new members exceed that.

## Changes to the design

| Design | Rule, and why |
|---|---|
| Dealings are read from the log | The control state holds them, so a snapshot has them and pruning needs no exception |
| `approve` names dealers | It also names the digest of their dealings, and `ready` names that of the selection. A resume can drop a faulty dealer's parts, which it can then replace |
| A joiner downloads over HTTP, as a mirror | It uses peer links, which it needs before `ready` anyway. It sends its records over them to two members |
| A joiner's empty disk is trusted | Only once a record of its running process is ordered before the switch. Otherwise a second process with the same keys could sign a twin |
| Transitions are fetched after the log | They are fetched ahead of it and copied into the home. A server with an empty disk otherwise accepts any history from the founders' retired keys |
| Any valid certificate can be evidence | Only one of the newest known members. Retired keys could otherwise halt every server |
| Links end with membership | Former members keep them for 30 days. A removed server that was down must learn that it is removed |
| A rotating server presents its new key after the switch | It picks one of its two keys at random for each connection, because it cannot know which one a lagging peer accepts |
| Exclusions are kept | Their proofs are vertices of the old DAG, which a joiner cannot verify. So the write-ahead log gets a record without the proof, and no peer is suspected for an edge to that author. Without the count of offences, liars could reset the doubling of exclusions by a daily rotation |
| Versions are negotiated through ALPN | The hello has a range, and the configuration selects the version of each DAG. A link outlasts a switch, so one negotiated version would not suffice |
| Every server takes part in a resume | The members at the end of the stored log do. The others follow the epoch, because they have no DAG to replay |

## Measurements

A development build on loopback, at a load average above 100 on 32 cores, went from 4 to 7 to 4 servers and then to a disjoint set.
A client with only the genesis file verified every receipt. Its longest wait was 5.7 s while leaving servers held their pending submissions
until the timeout, and 0.98 s once they answered with 202.

`bench` ran once for each row, during `cluster add` and `cluster remove`, on the same shared machine. No run found a violation.

| Servers | Events/s | Changes | Load average | Saved | Slowest event |
|---|---|---|---|---|---|
| 10 | 3,000 | 4 | 430 | All 90,116 | 1.3 s |
| 40 | 500 | 2 | 270 | All 29,928 | 1.7 s |
| 100 | 2,000 | 1, and 1 afterwards | 430 | 61,503 of 150,549 | Timed out |

The 100 servers refused events from the sixth second on, before the proposal, so that run does not measure a pause. Its addition took 102 s.

Release builds of 100 servers then ran `benchmarks/member_changes.py` on the shared machine. A pause is about eight rounds: the spread of the servers' switches, the handshake,
one wave, and a first commit that orders no batch.

| Rounds | Load average | No change | Addition | Removal | Rotation |
|---|---|---|---|---|---|
| 22 ms, which last about 300 ms | 360 to 490 | 0.7, 0.8 s | 2.5, 3.3, 3.9 s | 7.4 s | |
| 150 ms | 280 | 0.6 s | 2.0 s | 1.4 s | 1.4 s |

Most events of the second run stayed unknown, which I first took for a stall. In a repetition the servers' queues were empty, and the generator was up to 17 s
behind its schedule with 0.2 cores, also before the change. Another, with one rotation, saved 99,410 of 99,756 events within a timeout of 8 s.

`simulate --member-changes` passed the seeds 1000 to 1699.

## Attacks on the key generation

A model that had not written M5 and M6 tried these against the code and the argument. None discloses a key or stops a change.

| Attack | Why it fails | Test |
|---|---|---|
| A malleable decryption key makes an honest dealer's share look invalid | The key is a BLS signature, whose subgroup is checked, so it is unique | Another dealer's, member's or change's key |
| A dealer copies an honest dealing, so that complaints open the original | The encryption is bound to the dealer's index | Yes |
| Coefficients off the subgroup, whose errors cancel at a member's point | Each approver checks every coefficient | Yes |
| Zero, equal or opposite polynomials reach special cases of the point addition | The library handles them | Yes |
| The last dealer makes its own share zero, so that honest coin shares are blamed | Only a group of zero keys fails wrongly, and it has no honest member | Yes |
| Partial, oversized or conflicting parts | The first part of the exact size counts, and only complete dealings get approvals | Yes |
| A rotation copies a joiner's certificate key, and voids the join | The certificate key signs the identity key | |

Two limits were missing from the documents. `f + 1` retired identity keys, and not only `q`, can state a false expiry from before `S` to a client without the chain.
And `f` faulty members can complete the `ready` quorum of a version that `f` honest ones lack, and then fall silent, so a manual vote should wait for the policy's 90%.

## Open

- Seed 2071 with `--member-changes --small-segments` times out. Beside one equivocator, rounds grow to 2.6 s before the first change,
  and again in each later DAG. The cause is unknown.
- Each stored copy of the control state repeats the coin's dealings. That is about 12 MB for every 225,000 entries at 400 members.
- Bans end at a switch.
