# Second review of the redesign

A model that had written none of the code reviewed the commits from `ff90539` to `7e359d8` in one hour, except the page cache and the benchmarks. It read each change against the promises and
[the arguments](../docs/protocol.md#safety-argument), scripted its counterexamples, and disabled mechanisms one at a time. It ran no real federation.

## Findings

| Finding | Promise | Evidence | Fix |
|---|---|---|---|
| A late twin added a possible anchor and revoked a decision. A replay inserts the whole write-ahead log first, so a resume could drop a certified commit | P1 | A text DAG gave five commits without the twin, and none with it | `e1aec81` excludes versions that `q` authors neither vote for nor support |
| Wide vertices of low indexes could fill the limit on exposure ahead of the honest quorum | P4 | By reading | Before `f285e7a` |
| `f` false `Blocked` messages and one blocked honest server started votes in ordinary rounds, at about the whole uplink | P4 | By reading | Before `f285e7a` |
| A lifted pause also lifted the limit on the DAG of a server that did not propose | P7 | By reading | Before `f285e7a` |
| That fix stopped commits permanently: the server took no round before it had proposed, and did not propose while over three rounds behind | P6 | A simulation stalled for 200 s | `3d67bcb` |
| The same for a server that the limit on exposure blocks | P6 | By reading; a unit test checks the condition | `c21bf97` |
| Flooders that ask for a pause get up to 60% more replies than the documented limit, in place of their batches | | Calculated | Documented |

The first finding is no disagreement between servers, which is all that the searches check. They passed before the fix too.

The review missed the cost of `wide-vertices,no-acks`, which [400 real servers showed](twins.md). Its one model run had wide vertices alone, at 160 servers, and the same p99 with and without V9.

## Attacks that failed

| Target | Attack | Why it fails |
|---|---|---|
| Possible anchors | The true anchor is a version that the server lacks | The quorums of supporters and voters hold an honest vertex that reaches it |
| | Every possible anchor is skipped, and a later wave decides | The list must end in a direct commit |
| | The candidate set, a joiner or the floor changes the list | Anchors use the plain order, and lie above the last commit |
| | 720 attacked DAGs with twins, joiners and GC (`RAMPART_SEARCH_SCALE=15`) | 151,238 commits were equal on all servers, and equal to the plain rule wherever that decides |
| V9 | A faulty sponsor spends an honest one's reserve or referrers | Reserves are separate, and an honest server references one version |
| | A restart forgets a sponsorship or a vote | Both follow from the write-ahead log, and leave only after its fsync |
| | Lost votes, or junk twins that crowd the requests | Votes are repeated. Junk can make a walk about ten times slower at 400 servers, and cannot stop it |
| Forwards | A false age | It gains at most half of a relay's rate. Honest old forwards then lose their priority |
| Uplink | A paused peer saves credit for a burst | Its usage is raised to the virtual time when it next waits |
| Meter | A flood fakes congestion | A peer counts with an equal share and its replies, so the bytes are real. With a downlink faster than `upload_bytes_per_second`, bursts can still add 0.5 s to timeouts |
| Ed25519 | Mixed-order keys and commitments, `s + l`, non-canonical points | AVX-512, both portable backends and single checks agree. The library decides every rejected signature |
| | The `unsafe` call | It needs only the detected CPU features, and the code has no raw pointer |
| HTTP/1 | Two lengths, an unread body, `Expect`, chunk extensions, a slow head | Refused, or the connection closes. Input is limited to 16 KiB, and no reply header holds client input. By reading, beside the existing tests |

## Changed tests

| Test | Verdict |
|---|---|
| `bursts_above_the_link_capacity_cause_no_refusal` | Weaker. The new bursts of 3,330 events/s fit the links. The original's genesis allows 2,805 events/s, measured under overload, so its mean was 86% of that and not 109%. It passes on 12 seeds and is restored; the replacement stays |
| `saturated-uplinks.toml` | As strict as before `dd137d1`, and it now limits refusals. It passed the one run of this review |
| A fallback anchor after a power loss | Was lost. A new simulation has three short waves whose possible anchors disagree. The chain above `gc_depth` keeps long waves |
| The search against the reference rule | Weaker in two ways. Equal commits on all servers are required again. Its longest delay stays 17 rounds, so no DAG in it waits for a second fallback wave |
| The text DAG for fallback anchors | As strict: the same counts, on anchors that disagree |
| The wait for a held vertex; the report of a late author | They follow the changed rules, with exact values |
| `burst_of_commits` | It no longer expects the deleted announcement of tips. Convergence is checked as before |
| The pool of unverified vertices | Deleted with its mechanism |
| Seeds | Two of five now run with low limits on twins, so three fifths as many use the real ones |
| Old batches for two servers (`84cebd1`) | Weaker: 3.5 s on four seeds, instead of 3 s on one. Of 12 seeds eight exceed 3 s, the original one by 43 ms, and none 3.25 s. The old limit is not restored |
| The shares of the limit on exposure; the rate of contended forwards | They follow the changed constants |
| The mean round with late authors; the counts of a long download; two memory scenarios | Stricter |

## Disabled mechanisms

41 changes to `rampart-core` each disabled one rule of the committer, admission, catch-up or V9, and ran against that component's unit tests and simulations.
22 failed a test, and three more after tests that their author added meanwhile. New tests cover 14. The storage window's clock has since got a test,
which was not checked this way. No test shows that a walk keeps at most `4n` IDs.

The scenarios with real processes did not run against these changes. The rules of the proposer, HTTP/1 and Ed25519 were not disabled, nor those that came after `3d67bcb`.

## What remains

- Faulty authors can probably make honest vertices heavy, and so avoided. Small batches of many rounds that arrive together get late acknowledgements in as many edge groups:
  up to 45 KB at 400 servers, against a threshold of 33 KB. This is calculated, and affects only speed.
  `batch-for-quorum,delay-batches`, whose batches are large, showed no such effect in one model run of 160 servers. A server could leave the edges that make it heavy to its next vertex.
- No script reaches the memory bounds of V9, and each restart during a stall renews the reserves while the old twins stay.
- While an anchor is undecided, each poll computes the ballots of up to `n` slots again. That cost was not measured.
- Any origin can claim the age that passes a congested relay's closed windows, and so competes with the slow origin that this rule protects.
