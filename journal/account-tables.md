# Accounts in memory

**Problem.** Admission and execution each read `accounts.bin` for every event. Registrations were in one vector of 48-byte rows that doubled.

## Options

Sizes and probabilities are calculated. Only the last option was built.

| Option | Result |
|---|---|
| Map the file | Shared among servers, but evictable, and a read error is a `SIGBUS` |
| Full keys | 43 GB for 100 servers with 12 million accounts |
| The first 128 bits of a key | Anyone can construct another key for which the API reports an account |
| A secretly keyed 64-bit hash | A false match among 2^55 lookups has probability 2^-7 |
| Secretly keyed SipHash: 96 bits if imported, 128 if registered | 2^-39. 40 million accounts take 0.68 GB if imported, and at most 1.6 GB if registered. 100 servers with 12 million take 20 GB |

## Measurement

One server on six cores of a 32-core AMD EPYC VM, with 12 million imported accounts, was offered 200,000 bulk events/s of 210 bytes for 10 s,
drawn evenly from a million accounts. Quotas were off, receipts were verified, and `perf` was attached. Each column is one run at a load
average of 50 to 70, so the difference includes noise. The start's duration and 40 million accounts were not measured.

| For each event | File reads | Tables |
|---|---|---|
| CPU time | 13.27 µs | 9.01 µs |
| In the kernel | 4.81 µs | 1.43 µs |
| Ledger thread | 2.93 µs | 1.05 µs |
| Workers, with signatures | 6.05 µs | 3.77 µs |
| Read calls | 2.01 | 0.01 |
| Refused as overloaded | 7.1% | 0.3% |

## What remains

- The main thread takes 1.5 µs, mostly for cache misses in the table of pending events.
- The API threads take 1.2 µs, about half for scalar SHA-256. The proposer then hashes each event again.
- Turning quotas off hides a cost. In one run of a later build with quotas on, their table took 14% of the samples, or about 1.3 µs.
