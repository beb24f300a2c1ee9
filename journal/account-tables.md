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

## The submission path

The same load with quotas on, for 5 s, on six vCPUs of a quiet Zen 3 VM. Each row adds one change to the row above. The figures are
one thread's µs an event, in three alternating runs.

| Change | Thread | Before | After |
|---|---|---|---|
| Hash a bulk request's events in vector lanes | `api` | 0.98, 1.00, 1.03 | 0.88, 0.87, 0.91 |
| Keep pending events adjacent, and resolve them in batches | main | 2.04, 2.07, 2.14 | 1.63, 1.74, 1.71 |
| | `api` | 0.88, 0.87, 0.91 | 0.73, 0.74, 0.77 |
| Probe the ID index for many events at once | `worker` | 11.2, 10.2, 11.4 | 9.9, 11.2, 10.9: the signatures' noise hides any gain |
| Move events into their checks | main | 1.48, 1.66, 1.64 | 1.50, 1.70, 1.69: no gain |
| Build own batches without hashing again | `consensus` | 0.89, 0.96, 0.97 | 0.75, 0.72, 0.76 |
| Keep the accounts' quotas adjacent | main | 1.63, 1.64, 1.70 | 1.14, 1.36, 1.29 |

Without the workers, an event took 5.2 to 5.4 µs before these changes, and 3.7 to 4.3 µs after them.

## The audit

The audit kept every registration in the executor's hash map, and looked up imported accounts on its sequential thread. It now uses the server's table, looks them up
beside the signatures, and releases entries on other threads. 6 million entries, half of them registrations, on 32 quiet Zen 3 vCPUs, alternating:

| | Before | After |
|---|---|---|
| Seconds | 6.75, 6.17, 6.30 | 5.71, 5.64, 5.87 |
| Peak memory, MiB | 1,094, 1,111, 1,110 | 845, 843, 862 |

The audit takes 104 CPU-seconds, so its limit is 3.3 s. The replay and the reads of the log are still sequential.

## What a start reads

After a burst of 16 KiB bodies and 40 s without load, a start read 254 to 307 MB and answered after 0.3 to 0.4 s. The write-ahead log was blamed, but had only 3 to 4 MB.
In a trace of a shorter run, the end of the newest segment took 147 MB, and a million accounts 38 MB. Nothing was changed.
