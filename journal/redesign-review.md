# Review of the redesign

A model that wrote none of the code reviewed the changes since 0.1.0 (`920c0be`) against the promises P1 to P7. It read `rampart-core` and the resume
commands, and scripted the attacks that looked feasible. Latencies are predictions of the wide-area model, from single runs.

It found no fork, lost receipt, panic or ban of an honest server. It found four stalls, of which **one remains**.

## Attacks that worked

| Attack | Demonstration | Fix |
|---|---|---|
| Each of 133 faulty authors sends one honest server its own wide version. That server's vertex needs 5.7 MB of twins, and a peer could supply 2 MB | Unit test at 400 servers: the vertex stays pending | The allowance grows by two wide twins for each excluded author. Its cost: the bound on twins rises from 256 to 550 MiB at 400 servers, and to 2 GiB at 1,000 |
| Every honest server gets its own wide twins, so all fetch `n f` of them | 400 real servers stopped. Model at 100: no recovery | Requests are not repeated behind a slow reply, and a quorum waits 16 stall timeouts before it takes excluded authors. One pause remains: p99 7.6 s at 100 servers and 12.5 Mbit/s; 4.2 s instead of 8.7 at 61 |
| An honest vertex reaches 27 rounds of faulty vertices that half of the servers hold only as pending | Found by chance: `equivocate-in-turn,flood-within-rules` at 61 servers stopped for the remaining 17 s, with 65,000 requests from one server | A stalled server infers sources down the chain, and does not ask a holder again: 4.2 s for that run |
| Faulty peers relay an honest author's vertices first, so that it is avoided. Every quorum then needs a faulty author, whose delay lengthens the timeout that limits it | `relay-vertices,false-reports,slow-vertices,ignore-requests` at 61 servers: p99 12.5 s, 44% refused | A time budget for that wait gave 5.2 s, and none at all 4.9 s. Counting the author's timely copy as well gave 2.2 s. Both stay, because a distant author can still be avoided |
| Invented edge hashes and `Tips` messages cause unpaced requests, 40 for one vertex | Unit tests | Four edge groups at a time. These requests use the sender's share of the uplink, the former only in a stall |
| A server learns of its old disk after its first proposal, and then fills a round below its new signing floor | Unit test: round 3 at a floor of 4 | The proposer gets the floor |

Our first version sent every request for twins within the share of its recipient. The limit on replies charges each write 4 KiB, so `equivocate,wide-vertices` at 160 servers
took 7.0 s instead of 3.7. The limit of four edge groups changed nothing there.

## The stall that remains

At 400 servers, 20 faulty authors each give one honest server 38 wide twins of a sacrificed author, and a vertex that references them. With those vertices the server has a
quorum, and it takes them when the last honest vertices are half an interval late. In a unit-level script a peer then fetched 117 of the 760 twins, and had not accepted the
server's vertex after 600 s. If all faulty servers now fall silent, every quorum needs that vertex. A resume starts an empty DAG; we did not run one from this state.

An honest server can hold `f` allowances of twins, and may pass on only one. None of these closes that gap:

| Option | Why it fails |
|---|---|
| The allowance grows during a stall | Faulty suppliers get the same growth, `f` times over |
| One shared reserve, for one supplier at a time | A faulty supplier uses it up with a vertex that does complete a quorum |
| Any peer may supply any twin | Faulty servers then drain the honest allowances with twins that they have planted at honest peers |
| The proposer waits for lighter vertices | With two per-server equivocators every honest vertex adds twins, and faulty ones match their weight |
| The proposer needs a quorum's announcements of a heavy vertex | Announcements name slots and not versions. With versions it still needs a timeout, for a round that an honest server has skipped |

Two more routes lead there, by reading only: a faulty author fills rounds that it has skipped with wide versions, and a reply to a request for overdue vertices makes an honest
peer the source of twins that it never referenced. The known complete answer is the alert protocol of Aleph, in which each server commits to one version of an equivocator's
chain by reliable broadcast. We cite it from memory.

## Attacks that failed, by reading

| Attack | Why it fails |
|---|---|
| Make the demoted authors differ, through local version numbers, a join or an anchor | Misses read only authors and counts of versions. A commit's wave is evaluated only after the previous commit, and anchors keep the plain order |
| Make a joiner order another batch | Acknowledgements and endorsements only accumulate above the GC round |
| Get an invalid batch ordered through the `f` servers that skip its signatures | `q` acknowledgements include `f + 1` verifiers, and an endorser checks for itself. Twins' acknowledgements are counted apart |
| Get an honest author banned with a copy of its header, or make a holder release a batch early | The header is the content's hash, and a batch with a second proposal stays until it is pruned |
| Exceed the author rate with pins or repeated proposals | A pinned batch is exempt once in `gc_depth` rounds, and each proposal is charged |
| Halt a server with a false `PrefixProof`, `LogRoot` or certificate of a voided branch | A halt needs a valid certificate of the current epoch and a valid consistency proof. Sizes are clamped to the stored log |
| Void a receipt with a forged export, a false legacy flag or an abandoned plan | A signer replays its own records first, and the flag counts only for an empty log without own commits |
| Stop a download whose target nobody has stored | The stalled server sends that certificate to its signers |
| Panic the edge selector, the uplink scheduler, the bit matrix or the Merkle check with out-of-range indexes, rounds or sizes | Counters saturate, sets are masked, and sizes are validated first |
| Lengthen a timeout with a false round trip | Only the `(f + 1)`-th longest counts, and pacing takes at most 400 ms of it |

## Sentences that were false

- "A restart renews the allowance" suggested a way out of the stall above. A restart helps only if the supplied twins were accepted.
- The argument against censorship counted relays that propose an event eventually. An adversary can change the `f` authors that it delays, so they must propose it in the same rounds.
- A batch whose proposals reach the history late is not always ordered.
- Only a third of the sources of an endorsed batch must hold it, not half.

## The scripted executions

All twelve executions of the fault list are scripted, and their scripts changed only in names and imports. We disabled one mechanism at a time:

| Disabled | Tests that fail |
|---|---|
| The floor follows certificates, not commits | `joiner_at_a_certificate`, `lone_committer_refuses` |
| The announcement of tips | `burst_of_commits` |
| More twins during a stall | `forks_that_fill_one_servers_budget` |
| Excluded authors complete a quorum | `excluded_liar_still_completes` |
| An old own vertex proves nothing | `old_own_vertex_and_huge_round` |
| The pause without certificates | **None.** `paused_server_returns` now checks it |
| Event signatures | **Only a random seed.** `batch_with_a_swapped_body` altered a version byte, and now runs eight seeds |
| Endorsements | `commits_continue_with_f_arbitrarily_slow_servers`. `slow_honest_servers_commit` passes, because a late copy counts for a new proposal |

We read the tests of coin shares, of both twins of a leader and of days, and disabled nothing for them.

## Changed fault tests

| Change | Verdict |
|---|---|
| Committer tests under both rule sets | As strict. The random DAGs have only 5 indirect decisions under the current rules, and had no lower limit; the legacy run and the sequence search cover anchors |
| The false commit has 4 entries, not 10 | As strict: both halts are still required |
| The congestion tests' sources use default settings | As strict: the limits are unchanged, and the test federation's 4 KiB chunks were no real setting |
| Undecided slots count after the warm-up | Weaker for the first 6 s. It now allows two slots there; the former zero held only by its seed |
| The stalling source | Stricter: it also requires the ban |
| Four `batch-for-two` and `batch-for-half` cases became other attacks, and the slow author's test was deleted | Weaker. All five are back, and one of them has since caught a regression |
| The burst test raises `round_payload_bytes` | Weaker: the default author rate is below that load. Not restored |
| The fallback anchor test expects only proposed events | Weaker but correct: a queued event has no promise |
| Tests of hints, ancestry, complaints, waste and reply budgets | Deleted with their mechanisms. Those of the twin limit, hidden chains, serving shares and verification have successors |
| Log damage no longer marks the write-ahead log incomplete | A changed rule (U1); the damage must still be reported |
| The bandwidth tests limit refusals and run 12 seeds | Stricter |
| One twin may take two round trips | Weaker since the replies stopped carrying twins: `f` twins take two. One twin takes one again, and the test now requires both figures exactly |
| `commits_resume_after_every_honest_server…` | **It tested nothing:** at 61 servers it passed in 2.8 s with recovery and version checks both off. It now runs 31 servers, which send no checks, on 0.6 Mbit/s: 9 to 15 s on three seeds, and no end without recovery. The former case stays under another name |
| `version_checks_keep_wide_twins…` | **It passed without the checks,** in 3.6 s instead of 2.6. It now also limits requests to 6,000: 3,222 with checks, 17,254 without |
| The score test omits the author's copy | As strict, by reading: a timely copy now excuses the author, and a new test covers that |
| The wait for an equivocator is 16 stall timeouts | A changed rule. The test is exact, and fails with one timeout |
| The availability harness makes server 0 a verifier | As strict, by reading: two new tests cover the servers that are no verifiers |
| A server above its time budget verifies 19 to 29 of 30 batches, not 15 to 25 | Weaker: one deferred batch would have passed. It verifies 25, which is the upper limit again |
| The timeout of a backlog | Weaker: four attempts instead of two. Its lower limit allowed no retry at all, and now requires one. It makes 47 requests, and 335 with a fixed timeout |
| A proxy's 502 to 504 is a transport failure | Correct: only replies without label headers count, and their outcome stays unknown |
| The request overflow test expects one refusal; the quota test waits 60 s | The first follows a changed rule, and no longer checks the exact number of answers. The second is weaker: a quota may refill six times slower |
| The slow downlink | **Weaker, and a regression:** at half the link's rate the p99 limit is 8 s, where 0.1.0 kept 5 s |
| Default limits of scenarios | Stricter: 5 s and no refusal. `saturated-uplinks` allows 55% refusals, and the memory scenarios 2%. Those refused up to 0.7% on a busy machine |
| Twins of twins, after the allowance fell from 256 to 208 MiB | The test failed its lower limits, which only show that the attack took place. They and the upper limit on versions shrank in that ratio |

## Tests that did not test in 0.1.0

| Finding | Verdict |
|---|---|
| The hot server's rate was lowered | Repaired: 1,500 events/s on 12 seeds |
| Fewer bit flips, and retries that hid 503s | Repaired: 29 flips a file, and the API tests send each request once |
| `saturated-uplinks` went from 600 to 750 KB/s | **Not repaired.** At 600 KB/s the server was still 1,400 entries behind after 90 s, in one run |
| The model's pacing error | Repaired: the model and the server share one scheduler |
| The memory scenarios passed with unbounded queues | Repaired: without the bound, memory grows by 55 and 58 MiB, and the limit is 32 |
| `partial-batches` passed without its defence | Repaired: with a threshold of `f + 1`, commits stopped for 90 s in both runs |
| No check of P4 or of refusals | Repaired: in every scenario, and each bandwidth test limits refusals or needs admissions |
| The burst test failed on some seeds | It passes 12 seeds of 20 s, but only with a raised `round_payload_bytes` |

## Two findings, repeated

| Finding | With the fix | Without it |
|---|---|---|
| A liar with a round trip of 10 s withholds a vertex and falls silent (`late-pong.toml`, real processes) | Worst latency 1.0 s | With the raw round trip in timeouts: 11.5 and 11.7 s |
| 400,000 versions of one slot with unresolvable parents, at 4 servers | 1,426 pending, and 3.8 MiB more resident memory from version 50,000 to the end | 24 MiB after 10,000 versions |

The committed test supplies 20,000 versions, and counts those that any part of the server still holds. The bound on twins has since fallen to 504 MiB at 400 servers:
208 MiB, and `133^2 / 2` times two twins of 17,536 B.
