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

## An own batch equation for AVX-512

On 400 wide-area servers at `ff90539`, Ed25519 took a third of a server's CPU time. The first plan was larger batches, but the
library's cost is flat from 500 signatures on. Its profile showed why: point additions and square roots were under 40% of it. The rest moved points
between layouts, or summed eight copies of each bucket. Below 192 signatures it builds tables of 10 KB for each one, so vertices paid for cache misses.

`crypto/ed25519/vector` puts eight *windows* of one scalar into the lanes, instead of eight points. One vector addition then adds a point to eight
buckets, no bucket has copies, and the same code serves 6 and 2,048 signatures. A signature takes six additions at the widest window.

`round_cost --rounds 45 --poll-interval-us 8000 --eviction-kib 8192`, both builds at the same time on one Zen 5 core, in ms a round at 400 servers:

| Build | Verification jobs | Consensus machine |
|---|---|---|
| `ff90539` | 21.0, 18.8, 18.9 | 16.4, 16.7, 16.5 |
| `c245af9` | 11.0, 10.1, 10.0 | 14.9, 14.2, 14.2 |

| Step | µs a signature among 1,000 | Among 64 |
|---|---|---|
| The first version | 2.69 | 3.78 |
| Integer products and one reduction, in place of `curve25519-dalek`'s scalar operations | 2.36 | Not run |

Those are single runs of a million signatures. A batch also has a fixed cost of about 60 µs, most of it 250 doublings, so under six signatures are checked one by one.

The price is 800 lines of field arithmetic that no other project tests. What limits that risk:

- The inputs are public, so timing does not matter. Signing and single checks stay with the library.
- A rejected batch is split down to the library's single checks, so a false rejection costs only time.
- An arithmetic error gives a random point, not the neutral one. The exception would be `(0, 0, 0, 0)`, which absorbs every sum, so the final test requires `Z != 0`.
- Tests compare exact sums, small-order components included, with `curve25519-dalek` for every window width, and the verdicts with both libraries. They cover the
  largest limbs, every non-canonical encoding and every flipped bit. A backend's tests need a CPU with its instructions.
- Only the field backends have `unsafe` code.

Coefficients have 126 bits instead of 128, so that their signed digits fit two passes.

| Not built | Why |
|---|---|
| One term for a repeated key | A batch of the peak workload repeats under 1% of its keys, by calculation |

Tables for the servers' keys were [built later](cost-accounts.md#cpu-time).

## The same equation for AVX2

Without IFMA, verification took half of the CPU time of 100 servers. Neither library gets under 18 µs there, so `crypto/ed25519/vector` is now generic over
a field backend. The one for AVX2 has four lanes of ten limbs. Empty `asm!` barriers keep its columns in registers: a product compiles to about 300
instructions, 109 of them multiplications, where that of `curve25519-dalek` has about 410. The barriers were not timed by themselves.

`measure_costs` on a quiet Zen 3 VM, in µs a signature, with the range of three alternating runs:

| Batch | `commonware-cryptography` | `ed25519-zebra`, the old fallback | Own AVX2 |
|---|---|---|---|
| 4 | 50 to 75 | 28.6 to 30.4 | 47.3 to 71.0 |
| 8 | 44 to 70 | 25.4 to 26.9 | 29.8 to 44.6 |
| 32 | 39 | 22.8 to 24.2 | 15.0 to 20.8 |
| 128 | 30 | 21.3 to 22.2 | 10.6 to 15.3 |
| 1,024 | 25 | 18.5 to 19.0 | 7.4 to 7.5 |
| 2,048 with one invalid | 59 to 60 | 45 to 47 | 20 |

The fixed cost is about 150 µs, so the backend leaves batches of up to 8 to `ed25519-zebra`. That combination was not timed again.

Four real servers ran with each backend at 20,000 events/s without a violation, and a test runs all backends in one federation. With the x86 modules switched off the crate still compiles;
no build for another architecture was run.

**Roofline, by count.** A signature among 1,024 takes about 127 vector squarings of 165 operations, 118 products of 247, and 4,000 operations for buckets:
54,000 in all. At four a cycle and an assumed 3.2 GHz that is 4.2 µs, and about 4.9 µs with the hash and the scalars. The code takes 1.5 times that.

**IFMA** takes as long as before. On a busy Zen 5, the best of three runs of the old code gave 9.7, 3.09 and 2.10 µs among 8, 128 and 1,024 (the others were 60% slower
from the load), and the generic code 9.6 to 10.2, 3.09 to 3.18 and 2.09 to 2.15.

**A wrong guess.** The 250 doublings that end a batch depend on each other, so a one-lane backend on 64-bit integers was expected to halve the fixed cost.
Among 8 on Zen 5 it gave at best 31.8 µs against 31.7 with AVX2, and 11.9 to 14.2 against 9.6 to 10.2 with IFMA. The commit "Run the last doublings of a batch on
64-bit integers" has it, and a later one removes it. One doubling spread over four lanes was not tried.

## Floating-point limbs for AVX2

On 400 wide-area Zen 3 servers at peak (`f63be6a0`), curve arithmetic took 0.20 of a server's 0.68 core, and no other function of an event's path over 0.015.
The backend above was within 1.5 times its roofline, so only fewer operations could help.

A value now has six signed `f64` limbs of 42.5 bits. One FMA adds a limb product to a large offset, which rounds it, and a second FMA gives the exact error. That is four operations for each of 36 products.
By count a multiplication takes 175 vector operations instead of 247, and a squaring about 120 instead of 165. Sums, blends and broadcasts have six vectors instead of ten.

A quiet Zen 3 VM, in µs a signature, with the range of three alternating runs. The last column is the CPU time of 32 concurrent copies of the whole benchmark.

| Variant | Among 16 | 128 | 1,024 | All cores, s |
|---|---|---|---|---|
| Ten integer limbs (`f63be6a0`) | 19.7 | 10.3 | 7.89 to 7.94 | 167 to 186 |
| Six `f64` limbs, each term in `asm!` | 16.2 to 16.4 | 8.8 | 6.78 to 6.81 | 154 to 157 |
| Also the previous column's offset in `low`. **Chosen** | 16.1 to 16.2 | 8.7 | 6.69 to 6.71 | 145 to 156 |
| The chosen one, with some additions as FMAs to balance the pipes | 17.0 | 9.1 to 9.2 | 6.96 to 7.00 | 151 to 157 |
| The chosen one, with squarings in intrinsics. It needs a second copy of the term's code | 15.9 to 16.1 | 8.6 to 8.7 | 6.63 to 6.68 | 151 to 155 |
| The chosen one, with inlined multiplications | 16.1 to 16.2 | 8.7 to 8.8 | 6.68 to 6.72 | 147 to 160 |

The gain is 15%, where the count promised 25%. In a server, the workers' time for a bulk event fell from 10.7 to 11.6 µs to 9.6 to 10.0 µs, and the verifiers of one of four servers at peak from 0.162 to 0.173 core to 0.147 to 0.148.

- **The first version gained nothing.** It used only intrinsics, and LLVM spilled the columns: a multiplication had 148 moves beside 179 operations.
- **No Intel CPU was measured.** Skylake has two floating-point ports and three for integers, so by count it is about 4% slower there.
- The backend now also needs FMA. A virtual machine that hides it gets the portable backend.

| Not built | Why, by count |
|---|---|
| Five `f64` limbs | Each sum would need carries, and the bounds have no slack. It saves about 7% more |
| A table of the keys' `x` coordinates, which the curve equation checks | A tenth of a signature at the peak workload's hit rate, for 64 MB |
| SHA-512 in four lanes | 4% of a signature, for an own implementation of the hash |
| Jobs of 2,048 signatures | 4%, and each job takes twice as long |
| Coefficients of 64 bits from a secret seed | 8%, for a smaller security margin |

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
