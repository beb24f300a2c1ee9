# Catch-up: what a chunk is checked against

## Problem

Catch-up must identify a lying source, use bounded memory and survive restarts. The store holds
only blocks that end at a certificate, so the download needs certified states along the way.

## Options

1. **Prove each chunk against the target, and fetch intermediate states separately.** Rejected on
   paper. No peer may have stored the newest target, so peers with a shorter log could serve
   nothing, and states need a second pipeline with its own timeouts.
2. **Request whole blocks, from one state to the next.** Rejected on paper: the next range is
   unknown until the previous reply arrives, which allows one chunk per round trip.
3. **Each chunk carries the sender's next state and a proof against it.** Chosen. It costs one
   certificate check (about 1 ms, in a job) for each 512 KiB.

A liar can send a valid but distant state, so that nothing can be stored. No timer can tell that
from an honest long block. Once the window is full, the download takes one chunk at a time and
changes the source after each, which bounds the excess by the number of liars.

## Choosing sources

The first version kept one latency for each peer, doubled it on failure, and ranked unmeasured
peers by round-trip time. Reading it again showed three faults, none of them measured:

- After a period in which no peer had the data, the first peer to answer kept all later requests.
  Penalties are now separate from latency, and decay.
- Nearby liars were always asked first. Ties are now random.
- A silent peer got requests whenever the good ones had none free, and each blocked the window for
  a timeout. The request now waits for the best peer.

## Congestion

The scenario `long-absence` (2 MB/s, 300 ms) once needed 85 s, and in ordinary runs stored 1 MiB in
its first 4 s. The first four requests assumed entries of 256 B and drew 1 MiB each. They timed out
after 1 s in their own queue and were repeated, outside the congestion window, onto the same link.
`tests/ledger/congestion.rs` models that link. Simulated seconds, and bytes sent over log bytes, for
10 MiB of 1 KiB bodies:

| Link, MB/s | Ideal | Before | Gradual estimate, window down to 1 | Chosen |
|---|---|---|---|---|
| 0.1 | 116.7 | 273.1, 1.09 | 127.1, 1.04 | 231.8, 1.10 |
| 0.3 | 38.9 | 103.7, 1.18 | 55.1, 1.13 | 44.7, 1.10 |
| 1.5 | 7.8 | 13.3, 1.68 | 8.4, 1.01 | 8.4, 1.01 |
| 30 | 0.4 | 1.0, 1.00 | 1.7, 1.01 | 1.5, 1.01 |

Chosen, and measured only together: the first requests assume the largest entries, retries count
against the window, a reply restarts the timeouts of later requests, and small replies do not adapt
the window. The small first requests cost a fast link 0.5 s once.

The rejected variant also halved the window when replies queued for 4 s. It cannot tell a narrow link
from a long delay, and failed the test with 20 s of delay. Below 0.3 MB/s the four outstanding chunks
therefore still outlast the send queue's 8 s, and the link is half idle. Shrinking chunks by latency
was rejected on paper: where the CPU causes the latency, it would collapse the throughput.

Three times the median latency, doubled twice, had no upper limit. After `slow-link-memory` healed its
link, one server waited about 2 minutes for a dropped reply, with a full window behind it. The model
reproduces a wait of 53 s. The timeout now stops at 8 s, after which a send queue has dropped the reply
anyway. Shortening timeouts when the round trip falls had hidden most such runs, but not all.

## Speed

The ledger's thread is the limit. In its profile, Merkle nodes took about 30%, because the proof
check and the store each hashed them. The proof check's hashing moved into the jobs. Alternating
runs of `ledger_throughput`, in thousands of events/s, at load averages of 13 to 64:

| Version | Runs |
|---|---|
| Before | 900, 563, 687 |
| After | 756, 732, 761 |

The expected gain of 15% is within this noise, so it is not established. The goal of 1 million
events/s is not reached. What remains on the thread is the store's append (tree, ID index, copy,
page faults, fsync) and the replay set. The next step would be to pass the jobs' interior nodes to
the store, and to fsync on another thread.

### The second pass

Machine A, 8 cores, 30 to 39 million entries, live load and two lying sources, in alternating runs
(`benchmarks/catch_up.py --directory`). Three changes were measured only together:

- Events that expire before the download ends skip the replay set, which took about 18% of the ledger's thread.
- Entries move once from their chunk to their block, not twice.
- Writeback starts while later blocks are encoded, so that the fsync waits for less.

| Commit | Entries/s | Ledger thread busy, µs an entry | 300 proofs verified, s |
|---|---|---|---|
| `d4e4f48` | 785,000; 910,000; 922,000 | 1.11; 0.78; 0.72 | 54; 45; 43 |
| `942ff45` | 1,079,000; 978,000; 987,000 | 0.68; 0.67; 0.62 | 42; 41; 42 |

The thread was then idle for a third of the time. The first guess was the sources' cold reads. A trace of the position
showed otherwise: 1.4 million entries/s, with a stop of almost 1 s for each request that reached the stalling liar.
So a request that 16 later ones have overtaken now times out after 125 ms, with a penalty of twice that. The full
penalty was rejected on paper, because one slow fsync would remove an honest source for 10 s.

| Entries/s | Before | After |
|---|---|---|
| Machine A, 10 to 13 million entries (`871e55b`, `d8a1da1`) | 763,000; 877,000; 854,000 | 930,000; 757,000; 969,000 |
| A shared machine, 5 million entries on tmpfs | 403,000; 591,000 | 715,000; 848,000 |

Other tenants took CPU time from machine A in these runs, most in the slowest of each side, so the ranges overlap. The run of 30
million entries was not repeated with this change, and a median of 1 million/s is not shown.

### The third pass

The ledger's thread appended 32 chunks and then waited for their fsync. In a profile, 42% of its samples were in the kernel, where
it also started the write-back and evicted the page cache. It now appends the next 32 chunks during the fsync, whose thread does that work.
Live certificates are appended during an fsync too, which removed the waiting certificate. A full segment is synced before the next one is created.

Machine A, 30 to 37 million entries, alternating. The second commit also prefetches events in three passes, and has unrelated work.

| Commit | Entries/s | Ledger thread busy, µs an entry | 300 proofs verified, s |
|---|---|---|---|
| `250a603` | 912,000 (busy host); 1,509,000; 1,435,000 | 0.86; 0.49; 0.51 | 46; 35; 39 |
| `89b03af` | 1,436,000; 1,542,000; 1,531,000 | 0.49; 0.44; 0.47 | 39; 34; 38 |

The expected gain was 30%. Against the two undisturbed runs it is about 4%, and the ranges overlap. The goal had been met
already, most likely by the short timeout of overtaken requests, which had not been measured at this size. The download and the
proofs now keep about 7 of the 8 cores busy.

## Saturated uplinks

The [promise check](promise-check.md) found a restarted server that never became current while the load exceeded uplinks of
600 KB/s. `benchmarks/saturated_catch_up.py` reproduced it: 510 entries/s against 1,232 live. There were three causes.

| Cause | Change |
|---|---|
| History waited behind seconds of batches, in a queue with one turn among all peers | It overtakes batches, and has a budget of its own of 28% of the uplink |
| A chunk of 512 KiB took several timeouts, so it was sent twice. A source of a small committee gave one peer only a quarter of its uplink | A chunk is 1/16 s of the uplink. Up to 8 servers, one peer gets half |
| Live batches that the server discarded took its downlink | It asks its peers to pause them while the DAG is out of reach |

Strict priority for history was rejected on paper: two liars of seven would take half of every uplink.

One run each on a shared machine, with 7 servers: the first change alone gave 1,760 entries/s, and the first two 4,598. With
4 servers and a downlink of 600 KB/s, the first two made the server current after 36 s, and all three after 25 and 28 s.

Seconds until `current`, after an absence of 10 s, in alternating runs of optimized builds without LTO:

| Servers | `8029094` | `dd137d1` |
|---|---|---|
| 7 | Over 40; over 40; 24.7 | 5.9; 4.1; 6.1 |
| 4 | Over 40 in each run | 10.6; 21.3; 12.2 |

The second column also has other work on overload. The price is live throughput: saturated servers commit 680 to 1,500
events/s during the download, against about 2,300 before it in most runs.

### What remained: a downlink that live batches almost fill

[A later change](lagging-servers.md) solved this.

`saturated-uplinks.toml` first gave the returning server a link of 600 KB/s, of which live batches took 42%. Later work on overload
almost doubled the live rate, and the scenario failed. The download still reaches the head. But then it chases new certificates
while the batches of the same commits arrive, and are fetched again because they are late. The link stays full, and the server
stays seconds behind without executing a commit.

A *handover* stopped the download at the commits that order the paused batches, and fetched batches only while no commit arrived.

| Link | Without | With the handover |
|---|---|---|
| 600 KB/s, about 80% live | Not current after 48 s or more, in 3 runs | Current after 38 and 48 s; not after 50 s in 2 runs |
| 750 KB/s | 16, 18, 18 s | 14, 15, 17 s |

It ended the duplicate download, but left too little of the link to drain the queue, and it delays the fetch of a withheld batch.
The commit "Try a handover from the download to live batches" has it, and the next removes it. The scenario now has a link of
750 KB/s, where `8029094` still fails after 90 s and `dd137d1` needs 13 to 20 s. The manual states the limit.

## A quarter of the federation returns

At `920c0be`, 73 of 400 servers that returned together did not catch up, and distant ones downloaded 7,000 entries/s. The window fell
by one for each reply that took 0.5 s longer than its round trip. That cannot tell a full downlink from a busy source or a cold
connection, and with many returning servers every source is busy, so it stayed at four.

| Option | Result |
|---|---|
| Request at the configured link rate | Rejected on paper: the tests with a link narrower than its setting would collapse |
| Keep the delay signal for each source | Rejected on paper: it adds state for each peer, and a liar controls it |
| The window is what arrived in the last 0.5 s plus two round trips. Chosen | Within 1.3 times the ideal time and 1.2 times the bytes in all nine cases of `tests/ledger/congestion.rs` |

With that window a reply takes one period when the link is full, whatever its rate, so the timeout can be fixed. Latency samples,
penalties, restarted timeouts and the rule for falling round trips went. Chunks shrink with the window, which the section on congestion
had rejected for a signal of latency; a signal of throughput does not collapse when the CPU is the limit.

The first version allowed more requests than its sources could take. The excess then waited half a timeout, and a download with one lost
reply took 842 ms, where the test allows 600.

### The end of the download

With that window the download ran at the full link, and the servers still never became `current`. About 70 rounds behind, the DAG came within reach. A server then requested vertices and batches
of the commits that it was downloading. Those replies queued behind the download and timed out, each timeout doubled the requests, and the duplicates stopped the download.

The first guess was the batches alone, and stopping their requests changed nothing. Vertices did the same. Seconds until the last server is `current`, at `8909142`, for seeds 1 to 3:

    rampart-testbed simulate-wide-area --servers 31 --uplink-mbit 15.5 --round-interval-ms 200 --rate 2325 --burst-factor 2 --seconds 60 \
        --absent-percent 25 --behaviour false-history,stall-history

| Rules | Seconds |
|---|---|
| All | 32, 34, 33 |
| Batches are requested during the download | Over 60 |
| Vertices are requested during the download | Over 60 |
| No batch pauses | 46, 47, 48 |

So the pauses stay. The cost of not requesting vertices is about 0.5 s for a distant server of 10 with short rounds. A server whose download always trails by more than 16 rounds
would not join the DAG until commits pause; no run has shown that.

With 100 servers (50 Mbit/s, 7,500 events/s, one seed), the last of 25 was `current` after 32.5 s just before `8909142`. At `0048ade`, where replies have a third of each uplink, it took 47.8 s.

## With snapshots

A server that misses a long history now [installs a snapshot](sealing.md), so `benchmarks/catch_up.py` no longer times a download of all entries. With 16 to 19 million entries on a tmpfs, in alternating runs on a quiet Zen 3 VM:

| Seconds | Release 0.3.0 | `b7d16239` |
|---|---|---|
| Until `current` | 14.7, 13.8, 15.7 | 2.5, 2.6, 1.4 |
| Until 120 proofs are verified | 23.3, 21.1, 22.9 | 14.2, 17.8, 16.2 |

The older entries follow in the background, at `history_bytes_per_second`. A gap of 2 million entries is still downloaded, in 2.2 to 2.3 s from the start of the process.
The ledger's thread limits that, at 0.75 µs an entry with the replay set. The release was not run at that size.

## Thirty million entries after the redesign

At 2 million entries the redesign seemed 5% slower than `920c0be`. At the real size it was 18% slower, and had 180 to 280 timeouts in place of 4.
The request limit is four for each reachable source, so a silent source always holds four requests. When they were hedged, the honest sources were often
full. The tracker then examined them again only after half a timeout, and the window of 64 MiB filled long before. Now each poll offers them the free sources.
In `a_silent_source_does_not_idle_a_fast_link` the download took 6.5 s before, where the link allows 1.9.

Counting only reliable sources toward the limit was rejected on paper: one late reply would remove an honest source of a small committee for good.

`benchmarks/catch_up.py --directory`, on a Zen 3 host, in alternating runs of 30 to 36 million entries. The sources' logs were on tmpfs. `920c0be` wrote the history, and
the later commits read an upgraded copy, in which each chunk costs them a second certificate check (0.35 µs an entry).

| Commit | Million entries/s | 300 proofs verified, s | Restart: first read; `current`, s |
|---|---|---|---|
| `920c0be` | 1.60, 1.58, 1.48 | 35, 31, 35 | 0.31 to 0.34; 2.4 to 3.4 |
| `6512f06`, before that change | 1.34, 1.29, 1.25 | 44, 42, 44 | 0.35 to 0.38; 4.0 to 4.7 |
| `920c0be`, on another host, one run first | 1.42 | 38 | |
| `8924577`, after it, on that host | 1.09, 1.04, 1.11 | 42, 42, 41 | |

**The change did not remove the regression, which is now 22 to 27%.** Timeouts rose to about 700, because the silent source gets its next four requests sooner. Other commits lie
between the two series, so the change's own cost is not separated. The likely cause is that each of those requests blocks the appends until its hedge returns, so that the download and the
appends alternate; the test's model has no CPU time and cannot show that. `920c0be` left such a source out for seconds. The next step is to give a source that has just been overtaken
no request for a back-off period, while others deliver.

The ledger's thread takes 0.46 µs an entry on both, which limits the download to about 2.2 million/s. The workers take 1.1 µs without the second check.
