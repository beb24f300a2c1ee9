# Signature verification and the coin

Each figure is the fastest of 15 or more repetitions on one core of a busy AMD EPYC VM with AVX-512. Ranges span four runs.
`cargo run --release -p rampart-types --example measure_costs` prints those of the product's code.

## Ed25519 batches

Every server verifies every event, so this is the largest cost at peak load. One invalid signature fails a whole batch,
and anyone can submit one.

| Batch | µs an event |
|---|---|
| 1 | 16 to 17 |
| 8 | 11 to 12 |
| 128 | 6.1 to 6.8 |
| 2,048 | 4.1 to 4.8 |
| 2,048 with one invalid | 10 to 12 |
| 2,048, all invalid | 46 to 60 |

- The coefficients come from a hash of all keys, signatures and messages, not from a random generator. The state
  machines stay deterministic, and a forger still cannot know the coefficients before fixing the batch.
- A failed batch is split in four, down to groups of fewer than 8, and batches hold at most 2,048. By count (not measured),
  halving re-verifies as many signatures for one invalid signature, and twice as many when all are invalid. A work budget
  with a fallback to single checks was considered and dropped: a few scattered invalid signatures would exhaust it, and the
  depth limit already bounds the worst case.
- Small-order keys are recognized by decompressing, not by a list of encodings. Only registrations pay for it.

## Combining the coin

Each server combines `f + 1` shares in every round: one multi-scalar multiplication (MSM) and one pairing check.

| Option | Threshold 134 | Threshold 334 | Result |
|---|---|---|---|
| MSM with 255-bit coefficients | 2.6 ms | 5.3 ms | Used |
| Lagrange coefficients from `commonware-math` | 0.6 ms | 2.9 ms | Replaced |
| Coefficients from 128-bit integer products and one inversion | 2.7 ms with the MSM | 7.7 ms with the MSM (disturbed: the whole coin took 7.0 ms in another run) | Used |
| MSM of twice the points with 128-bit scalars, the lower bound for a GLV split | 2.3 ms | 4.7 ms | About 10%, and needs field arithmetic through `unsafe`. Not used |
| MSM with 131-bit scalars | 1.9 ms | | Rarely possible. Not used |

The last row was the hope. For servers 1 to `t` the coefficients are binomials, and for other sets a common factor makes
them integers. But their size grows quickly with the gaps, and a server has only a quorum's shares when it needs the coin:

| Shares available (random; the lowest `t` are used) | Bits at 134 | Bits at 334 |
|---|---|---|
| all | 131 | 330 |
| 95% | 164 | 431 |
| 90% | 207 | 512 |
| two thirds | 393 | 968 |

So nothing much cheaper than the plain MSM was found. The remaining saving is in the protocol: a combined signature is
unique and takes one pairing check, so a few servers pass it to the others; see [cpu-roofline.md](cpu-roofline.md).

| Operation, with its pairing check | n = 400 | n = 1,000 |
|---|---|---|
| Combine a coin | 3.9 to 5.1 ms | 7.0 to 11.4 ms |
| Find one invalid coin share | 22 to 31 ms | 32 to 49 ms |
| Aggregate a quorum's shares | 1.2 to 1.6 ms | 1.6 to 2.3 ms |
| Verify a certificate | 1.0 to 1.4 ms | 1.1 to 1.8 ms |

Shares are checked only after their combination fails, by the same four-way search over sums. Two liars can make their
errors cancel in a sum, for example by exchanging shares, so a search that finds nothing is followed by single checks. A
share with a small-order component either fails the subgroup check of the result or vanishes from it; the coin is the
same in both cases.
