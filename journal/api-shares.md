# Shares of the API

## Problem

Release 0.1.0 had one limit for each resource, which any class of requests could take whole. The tests in
`crates/rampart/tests/api_cluster/isolation.rs` give, against that release:

| Client | Result at `920c0be` | Now |
|---|---|---|
| One HTTP/2 connection asks for 16,000 pages and reads none | 1.03 GB more memory | Under 256 MiB with six such connections. Two took 122 MiB in a separate run |
| 32 bulk bodies stall one byte short of 1 MiB | Other submissions get 429 | All are saved, also beside 300 such bodies |
| 16 connections resend 4,096 invalid signatures | Valid events get 429 | None does |
| 1,100 streams with a limit of 1,024 descriptors | Requests get no answer | 429 for the surplus streams |

## Options

- **Limits for each client address.** Rejected without a measurement: a public server is behind a proxy, and keeps no addresses.
- **One more limit for each finding.** Each of the four had passed a limit that was meant for it. The page case passed because
  replies under 64 KiB counted toward nothing.
- **One table of shares** (chosen). Every request takes a lease from its class before its handler runs, and keeps it until the last
  byte of its reply has left the buffers. So a new endpoint is bounded without code of its own.

Within a class the unit of fairness is the connection. Each of `k` connections can hold `1 / 2k` of the share. Half of a share is therefore
often unused, which is the price of admitting a newcomer without closing anyone. Behind a proxy each HTTP/1.1 request is its own connection,
so fairness there is between requests, and one client with thousands of connections can still take most of its own class.

Invalid signatures needed a budget and not a share: isolating one in a batch costs over ten times a valid one. Beyond 500 a second,
a request is verified in stages of 1, 8, 64 and so on, in random order, and only until its first invalid signature.

## What went wrong

- A new connection first replaced the longest idle one at once. Under a burst that closed connections whose request was not read yet.
  It now waits until one has been idle for a second.
- Closing an idle connection races with a proxy that reuses it, and nginx then answers 502 to a submission. Four nginx workers with
  8,192 kept connections each, before a server with 20,000 descriptors, gave 502s in most runs. The nginx site now states the limit on that sum.
- Shares of memory and connections do not divide CPU time. [public-server.md](public-server.md) has that part.
