# Review of the short-wave commit rule

A model that did not write the rule made this review, from the code of commit 6151896 and before the
written argument existed. The question was whether `wave_length` 4 keeps P1 to P3 and P6 and can be the
default. **It found no violation.** The arguments are on paper and not machine-checked.

## Arguments

A slot of round `r` has its supporters in `r + 1`, its votes and coin in `r + 2`, and its certifying
vertices in `r + 3`.

| Attempt | Why it fails |
|---|---|
| Early commit against a direct skip | An early certifier has `q` supporting parents. Every voter shares an honest one with it, so nobody abstains |
| Early certifiers for two twins | Two quorums of supporters share an honest author, who supports one version |
| Early commit of one twin, certifying vertex for the other | Each needs `q` voters. One early certifier can coexist with a certifying vertex for the twin, so the anchor must prefer the certifying vertex, and it does |
| An anchor misses a direct commit | Every vertex of `r + 3` has an honest early certifier as a parent, or every vertex of `r + 4` an honest certifying vertex. An anchor in `r + 3` would be unsafe |
| Servers choose different anchors | The anchor wave depends only on the slot's round and wave length. The short and the fallback wave of one round are separate slots with separate state |
| A joiner misses an old leader | A committed leader has `q` voters or `q` supporters, so every vertex from `r + 3` on reaches it. The resume state keeps four rounds, one more than needed |
| Every slot of a round is skipped | Let `h <= q` honest vertices exist in `r + 1`. Each has `q - f` honest parents, so one of the `q` honest slots has at least `h (q - f) / q > h - (q - f)` honest supporters. Every voter has `q - f` honest parents, so all vote for it. Every round therefore has a commit |
| A round stays undecided | A chain of short anchors has at most 8 links. Each fallback link then ends the chain with probability at least 1/3. Stack depth and retained rounds have a geometric tail, as with six-round waves |
| A fallback coin is learnt early | The fallback wave of `r` shares the coin of the short wave of `r + 3`. Both use the shares of round `r + 5`, so nothing is revealed sooner |
| Faulty leaders in every round censor a server | Each leader has `f + 1` honest strong parents, whose histories carry the late vertices and acknowledgements |
| Faulty leaders keep a day from ending | Once all honest servers carry the certificate, `f + 1` parents of every leader name the day. Any `f + 1` such parents include an honest one. The ledger verifies at most `f + 1` of them, once a day |

## What is weaker than with six-round waves

Both need an adversary that controls the schedule, and neither breaks a promise.

- **Commits can pause for longer.** The adversary can aim at every short wave, so a round can wait for the
  next multiple of 32 and then for a fallback wave. The longest wait in the search, late arrivals included, was 55 rounds, above the
  default `gc_depth` of 40. The GC round follows the commits, so nothing is pruned meanwhile.
- **A faulty leader can sign its vertex after the coin is known** (`a_leader_that_no_honest_server_supports_can_commit`).
  It can then choose its parents, and whether to carry a day certificate, knowing the author order and the
  next day's seed. So D1 holds only in this form: liars learn the seed no earlier than round `r + 2` of the
  commit `r` that ends the day, which can precede the certificate. Their head start is the time for which they
  delay that commit. P3 does not depend on it, because each signer computes the chain and counts the day itself (D3).

## Search

`committer/reference_rule.rs` states the rule with explicit edges and no shortcut. The tests compare the
committer with it, and separately check that decisions agree.

    RAMPART_SEARCH_SCALE=60 cargo test -p rampart-core --lib search_tests -- --nocapture

| Search | Default | Scale 60, run once |
|---|---|---|
| One short wave at `n = 4`. The faulty author signs a twin for every class of vertex (vote, certified version, early-certified version), and honest vertices take every combination of classes. Edges within a class and the arrival order are random | 45,404 DAGs | the same |
| One wave of length 4 or 6 at `n` = 4 to 7, random classes | 2,000 DAGs | 120,000 DAGs |
| 110 rounds at `n` = 4 to 7 with `gc_depth` 12, three twins for each faulty author and round, and an adversary that knows the first slots in advance. Six servers with different arrival orders and floors, three of which join at a random checkpoint | 48 DAGs | 2,880 DAGs, 286,333 commits |

No run failed. A scripted simulation of whole servers also holds a chain of eight short waves undecided
with `gc_depth` 16, cuts the power of all honest servers, and then saves every event submitted meanwhile.

The search does not cover committees above 7, the coin's cryptography, or the probability bound of the
fallback wave. Censorship and the end of days under permanently faulty leaders were checked on paper only.

## Planted faults

The default search caught all 18. The committer's earlier unit tests missed five.

| Fault | Earlier unit tests |
|---|---|
| The anchor counts early certifiers outside its history | missed |
| Early certifiers in six-round waves | missed |
| The fallback coin is in the voting round | missed |
| The resume state keeps two rounds of leaders | missed |
| Parents' day certificates are taken in local version order | missed |
| `q - 1` for an early commit, for an early certifier, or for a skip | caught |
| Twin early certifiers count twice | caught |
| The anchor ignores early certifiers, or prefers them | caught |
| Votes follow local version numbers | caught |
| The inherited vote is off by one, or unanimity ignores a twin's votes | caught |
| The anchor is one round early, an undecided anchor is passed over, or there is no fallback | caught |
| A new certifying vertex triggers no direct attempt | caught |

## Second review: the chain of anchors

The period of 32 rounds was then replaced by a chain of two short anchors before the fallback waves (`short-waves.md`). Another
model, which wrote neither rule, reviewed that change, its tests and the arguments in `docs/protocol.md`. **It found no violation.**

- A wave is identified by its round, length and depth in the chain, and that triple alone fixes its anchor wave, which is in a
  higher round. So the induction on the highest disputed slot holds. Two waves of one round may decide a slot differently,
  but only depth 0 forms a commit.
- The first fallback wave is decided in round `r + 17` and each further one six rounds later, so the mean is at most `r + 29`.
- The reference rule computes the chain without `Wave`. The search's coverage bound went from 32 rounds, one period, to 24:
  three short waves and two fallback waves. Both mean a wait that passes the whole short chain.
- `RAMPART_SEARCH_SCALE=10` passed: 46,961 commits, 20,820 fallback anchors, and a longest wait of 35 rounds.

Six faults were planted, and both the search and a scripted DAG caught each: one short anchor, three, no fallback, one state
for all depths of a round, the second anchor a round early, and a short anchor for a fallback wave. The simulation with a power
loss also fails without the fallback.
