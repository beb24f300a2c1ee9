# Seeds run faster, and the remaining stalls are backlogs of seals

A model made all runs and readings below, on a machine with a load average of 60 to 120.

## Speed

**Problem.** A release needs 20,000 new seeds, and one took 13.7 s: 76 hours of one core. 13 of 20 seeds had all features.

| Share of the samples | Before | After |
|---|---|---|
| Lists of a fragment set's proof nodes, which used a `BTreeSet` | 10% | 0.9% |
| Its Merkle nodes, which used a `BTreeMap` and one hash at a time, without the leaves' hashes | 17% | 9% |
| Listings of the simulated disk, which copied every name before the filter | 5% | 2% |

The simulator's stripes are tiny, but each still has 2,048 fragments, so the tree costs as much as that of a real stripe. A bitmap now gives the proof nodes, and each level is hashed in one call. Servers use the same code.

The seeds 9300000000 to 9300000019 took 273 s before and 95 s after, with the same 2,698,844 actions. The second build also had thin LTO and `target-cpu=native`, which the first lacked. By the table, the code accounts for about 1.3 of that factor of 2.9; the parts were not timed alone.
The rest of the profile is flat, and a third of it is the hashing and coding of stripes. A model of the erasure code would remove that, but the seeds would no longer test the real one.

## A cache of pure functions

**Problem.** A seed still took 5.0 s, and the release check had 12 core-hours for 20,000. All members of a run encode the same stripes and verify the same signatures, and each scan of the disks decodes every segment again.

| Share of the samples of 30 seeds, as a part of the old total | Before | After | Change |
|---|---|---|---|
| `encode_stripe` | 14.1% | 3.5% | One encoding of all 2,048 fragments for all members |
| Verification of fragments | 14.0% | 4.0% | A shard's check copies no fragment, and its root is cached |
| `decode_stripe` and merges | 9.7% | 2.9% | The checker decodes a segment again only if one of its files or entries has changed |
| The search for erased bodies | 5.0% | 0.3% | One pass over a file for all events, instead of one for each |
| BLS | 6.1% | about 3% | Proofs of possession and descriptors are verified once |

The seeds 9300000000 to 9300000029 took 218 s of CPU time before and 126 s after, both with thin LTO and `target-cpu=native`. The traces of the first 20 have equal digests, with `RUST_BACKTRACE=0`.
With backtraces 13 differed, which looked like a change of the runs: a failed step of a resume prints its stack.

| Option | Why not |
|---|---|
| A model of the erasure code | The seeds would no longer test the real one |
| A Cargo feature for the cache | `--all-features` would put it into a server, where an attacker could find collisions of its 128-bit XXH3 keys |
| Cache the verified fragments too | About 85 KB for each stripe and member, by calculation; not tried |
| Chosen: a thread-local cache, which only `run_scenario` enables | A server pays one thread-local read for each call |

The rest of the profile is flat: no function of the project has over 4%.

| Further step | CPU time of a seed, on a machine with a load average of about 100 |
|---|---|
| Profile-guided optimization, trained on 60 seeds | 3.2 s on 1,074 seeds before, and 2.7 s on 1,515 others after. Two alternating runs of the same 30 gave 3.6 and 3.0 s before, and 2.6 and 3.0 s after |
| Transparent huge pages for the allocator | 6 and 8% less, in two concurrent runs of those 30 |

Neither is in the project's build. With both, 20,000 seeds take about 15 core-hours on that machine.

## The old stalls

| Seed | Result | Cause |
|---|---|---|
| 4001028935, 4001030822, 4001030625; 2071 with `--member-changes --small-segments` | Pass | Not traced: later fixes have changed their runs |
| 4000426230 | 224 of 256 segments sealed | Exactly one seal in 8 rounds, which is one commit of a record. It has no liar, and 53 segments were sealed when the faults ended |
| 4001032916 | 426 of 485 | One seal in about 7 rounds |
| 4001030437 | 48 of 444 | One seal in about 6 rounds. Its twin limit is 0, so each round needs votes and takes 17 intervals ([seed-01](bugs/seed-01-late-server-without-twin-limits.md)) |

All three run protocol version 8, whose execution counts a record only for the first unsealed segment ([seed-08](bugs/seed-08-one-seal-for-each-commit.md)). The simulator's segments are 65,000 times smaller than real ones, but its timeout is not longer.

| Option | Why not |
|---|---|
| Repeat the records of later segments in every round under version 8 | At best 1.5 seals a round, which 4001030437 would still miss. It adds traffic for a load that no real federation has |
| Draw small segments only with version 9 | Every upgraded federation seals under version 8 first |
| A timeout for each seal | It was tried and removed, because it accepts any slow rate |
| Chosen: with `--allow-known-issues`, `simulate` repeats the timeout while version 8 seals at least once in `2 * (wave_length + 4)` rounds | |

That requires half of the rate that version 8 allows. It covers only the checks on the disks, and only a backlog that existed when the faults ended. The summary lists such seeds. It was the default at first, but that made the checker more tolerant than before, so these seeds still fail without the option.
With the option, all three seeds converge. `the_convergence_check_waits_for_a_backlog_of_seals_only_on_request_and_while_it_drains` checks that a backlog which stops still fails.

## New seeds

Seeds from 9314100000, 9315100000, 9316100000 and 9317100000 on ran on five successive builds up to `6a098357`, every eighth group of 50 with `--upgraded`. Four cores ran about 70 a minute.
Of the first 7,000, two miss the default timeout: 9314100478 shows [erase-04](bugs/erase-04-liar-repeats-an-erased-event.md), and 9315101418 shows seed-08. Both converge with `--allow-known-issues`.
