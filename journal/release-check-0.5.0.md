# The check of release 0.5.0

All of it ran on `a4d7923e`, on a busy machine. Later commits change only the clients' claims and the documents.

| Check | Result |
|---|---|
| 50 new schedules of the history checker, with no tolerated violation | 49 passed. In the other, the harness restarted honest members beside a banned liar, which is more than `f` faults. Its one other episode was a key rotation among servers of 0.4.0 |
| 20,000 new seeds, from 920000000 | 19,992 passed. Seven show the backlog of seals of [seed-08](bugs/seed-08-one-seal-for-each-commit.md), and one found [seed-14](bugs/seed-14-peers-prune-a-slow-download.md) |
| The 71 reproductions of the bugs of 0.4.0 | 64 passed; see below |
| A rolling upgrade of seven pruning servers from 0.4.0, with `replay_window=36000` | One run, with no refused or unknown event |
| The demo, in a fresh clone | Passed |
| 400 servers | [The sixth question](time-at-full-size.md#sixth-question) |

| Reproduction | Why it failed |
|---|---|
| doc-02, attack-24, attack-26 | The known issues doc-02 and K24. The last is `batch-for-quorum,delay-acks` on 16 processes with slow links, which has a p99 of 4.3 to 5.5 s |
| limit-13 | The backfill advanced, but missed the script's 60 s beside three other scripts. It passed alone on ten cores |
| limit-12 | Its set-up waits for 760 open runs, and the server never has 100 |
| user-15 | Its set-up waits until retired founders are `current`, and they learn of their removal instead. A copy without that wait passed |
| user-16 | Its set-up needs a build of the next protocol version, and has a `segment_bytes` that is now refused. A copy with such a build and a smaller `replay_window` passed |
