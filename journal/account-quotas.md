# Quotas for accounts

## Problem

The log is never pruned, and it saves the event of an unregistered key too, with a verdict. Registration is free. So anyone could
add 16 KiB bodies at the federation's capacity, 1 to 2 TB a day on every disk. Offered 19.8 MB, four servers of `920c0be` saved all of it,
from new keys and from one account alike.

A bound must hold for all honest servers together, must pass a wave of thousands of sign-ups a second, and must leave a too-young post its receipt.

## Options

| Option | Outcome |
|---|---|
| Refuse unregistered keys | No bound, because registering costs nothing. A post that follows its registration closely would be refused too |
| A rule in the ledger | It would bind Byzantine servers too, but an event that it drops has no position and so no receipt. It also changes the rules of a stored log. Not built |
| A fixed `1 / n` of the rate for each server | 2,500 B/s at 400 servers, or 21 sign-ups a second, while the busiest server gets a quarter of a wave |
| The whole rate for each server | 400 times the bound |
| Each server measures the rate in its log (chosen) | No new message, and any one server can use the whole rate |

The first four were rejected by these calculations, not by runs.

## Design

A quota is two token buckets of one rate: this server's admissions, and the log. For young accounts, the second needs an account lookup for each event, so it
takes a sample every 16 KiB on average, at random distances. That is about 400 lookups a second at peak in place of 30,000.

- A flood on many servers overshoots until the log shows it. The quota then stays closed until the excess is made up, so the mean holds.
- Long bodies of young accounts have their own quota, a quarter as large. With one quota, 61 such posts a second would stop all sign-ups.
- Byzantine servers ignore quotas, and could keep the young accounts' quota closed. So each server keeps `1 / n` of the rate whatever the log
  shows, and earns one byte for every 32 that it admits from aged accounts.

## Results

The unit tests in `crates/rampart-server/src/api/quotas/tests.rs` run the quotas of 400 servers on one log, with a latency of 2 s:

| Load | Admitted |
|---|---|
| 16 MB/s of 16 KiB posts from new keys, for 600 s | Between 135 and 200 MB; the rate gives 150 MB |
| The same from one aged account | Under 50 MB, nearly all in the first 2 s |
| 5,000 sign-ups a second, a quarter on one server, beside a flood of long bodies | All sign-ups |
| 200 sign-ups a second on each of two servers, after Byzantine servers have closed the quota | 21% on an idle server, and all on one with 7,500 aged events a second |

Young accounts can thus add at most 108 GB a day through honest servers, and one account 346 MB. Many aged accounts, and Byzantine servers, remain bounded
only by the federation's capacity.

## The switch

Development clusters send a whole benchmark from a few accounts, which these quotas would refuse. `api_quota_exempt_body_bytes` exempts short bodies there.
It is off on real servers because it lifts the bound.
