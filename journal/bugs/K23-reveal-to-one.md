# K23: `reveal-to-one` makes every round wait for a fetch from one server

Fixed as far as it is traced; [the later work](../sole-holder.md) has the causes at 400 servers and their fixes. The rest of this file describes the earlier fix.

On 400 real servers, 0.3.0 had a p99 of 3.1 s in one run, and [0.4.0 fails](../floods-at-400-servers.md#seventh-result) on other hosts. Found by the project's own benchmarks of them, which a model ran, with a p99 of 14.7 and 17.8 s, and reduced to four processes by an independent test of stalls, by a model.

**Cause.** The victim has a quorum with the hidden vertices before its peers have fetched the previous ones. Its wait for the honest vertices ended an interval after the last arrival, and the fetch takes longer.
So it referenced the next hidden round, and the cycle sustained itself. [The redesign's journal](../wide-area-redesign.md#the-second-series) lists the suspects for the regression, which was not bisected.
With an even `n`, avoiding an author also needed one report more than a majority of its peers. At four servers that included the victim's.

**Fix.** A server waits up to 20 pacing intervals for the honest vertices while most peers fetch from it, or before it adds a long hidden chain. Late honest authors look the same, so the server announces what it holds, and
the announcements of `f + 1` servers end the wait.

**Undone.** Avoiding an author on the reports of a majority of its peers gave the four processes rounds of 303 ms instead of 625 ms, and a p99 of 4.2 s instead of 6.1 s.
But on four servers it caused [fixtest11-01](fixtest11-01-absence-beside-a-hidden-chain.md), which is fixed, and [fixtest22-01](fixtest22-01-late-events-after-a-partial-cut.md), which needs no liar. The figures below for an even `n` were taken with it.

The wide-area model gives these predictions, with `--behaviour reveal-to-one` and rounds of 200 ms:

| Options | p99 before | p99 after |
|---|---|---|
| `--servers 31 --uplink-mbit 0.75 --rate 5 --seconds 15 --onset-round 25`, seeds 0 to 19 | Over 5 s in 11 seeds, and over 20 s in 7 | Over 5 s in 5 seeds, and at most 13.2 s |
| `--servers 100 --uplink-mbit 5 --rate 20 --seconds 15 --onset-round 25`, seeds 1, 2 and 60 | 2.6, 5.9 and 3.0 s | 2.6, 2.6 and 3.1 s |
| `--servers 400 --rate 30000 --burst-factor 2 --machine-packet-rate 26000 --onset-round 18 --seed 60` | 3.0 s | 3.0 s |

The run of 400 servers does not show the cycle, so it says nothing about the benchmark's 15 s.
At 31 servers both conditions of the wait matter: without the one on hidden chains 7 seeds exceed 20 s, and without the one on requests 1 does.

**Tests.** `withheld_vertices::commits_continue_while_liars_reveal_…`, and the two tests of a sole holder and a hidden chain in `parent_selection`.

**What remains.** Five of the 20 seeds exceed 5 s, so `withheld_vertices::commits_take_under_5_seconds_while_liars_reveal_…` is expected to fail. It still is, for seed 1 alone, which takes 10 s without any hidden vertex too.
`distance::no_round_needs_a_fetch_while_a_liar_reveals_its_vertices_to_one_server`, the case of four servers, now passes.

**Failed attempts.** `56c5e08` waited before a long hidden chain, without announcements. It did not end the cycle, caused [stalls/03](stalls-03-crash-beside-distant-server.md), and is removed.
A first version of this fix counted the vertices of all authors as a hidden chain. Nobody announces ordinary vertices, so a server that was merely behind waited too, which `fills_no_round_below_the_signing_floor_of_a_late_recovery` showed.

**Cost.** A wait outside the budget. With more than `f` faulty or absent servers it can run out, which delays a round by 20 pacing intervals.
On 4 and 7 simulated servers, an absence of 2 s beside the liars paused commits for up to 0.55 s where it had been 0.15 s.

**Other faults.** Crashes and 23 combinations of behaviours on 31 modelled servers, and eight on 28 servers with slow links, showed no clear change.
`withhold-in-turn` with `--servers 40 --uplink-mbit 1.5 --rate 10` varies widely: its p99 exceeded 5 s in 40 of 156 seeds before, and in 32 after, but some seeds rose from 2.4 to 11 s.
