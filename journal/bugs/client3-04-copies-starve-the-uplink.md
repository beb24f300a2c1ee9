# client3-04: copies of a large request starved a slow uplink (partly open)

Found by an independent test of the clients, by a model, with 9 of 25 honest servers listed. It was a regression from clients/02 and clients/18.

**Cause.** After 5 s, `f` more servers got the event while its first upload still ran. All copies then timed out, and their closed sockets kept sending.

**Fix.** A large request has the uplink to itself for twice the delay, which is its own timeout. In Rust, each completed request of a series restarts that time, up to one delay before the deadline.
After `f + 1` copies of a large request have failed, the next call starts with one.
A new Rust client limits its requests to 64 KiB until it has timed one, unless `submit_timeout` is at most 10 s. The table predates that limit. With it, the last case saved 493, 500, 476 and 500 events, with 9 of 10 servers listed, so with fewer copies than in the table.

| Case, one run each | Before | One copy after 5 s, `f` after 10 s | Fix |
|---|---|---|---|
| `submit`, 16,000 B at 20 kbit/s | 1 of 3 saved | 1 of 4 | 4 of 4 |
| TypeScript, the same at 40 kbit/s | 1 of 4 | 1 of 3 | 8 of 8 |
| `submit_bulk`, 500 events of 4,000 B at 1 Mbit/s | 6, 240, 144, 288, 91 | 97, 200, 188, 201 | 159, 500, 500, 173 |

**Failed.** The middle column: even one abandoned copy fills the link for the next call.

**Open.** Concurrent and hedged bulk requests now [divide 48 KiB](../client-failover-test.md), which fits the minimum link. One event cannot be divided, so its `f` copies can still time out together. The client cannot tell its own uplink from a frozen server, because the kernel's buffer hides an upload's progress.
A retry to one server alone would make `f` frozen servers cost 20 s.

**Tests.** `client_faults::a_large_event_has_the_uplink_to_itself_for_two_delays`, and its twin in `faults.test.ts`. `bulk_request_shrinks_after_a_timeout` checks the initial limit. `the_retry_of_a_large_request_has_the_uplink_to_itself` shows the mechanism of the remainder, and is expected to fail.

**Cost.** A new client's first call of over 64 KiB waits for at least one more commit. A frozen first server delays a large request by 10 s instead of 5 s, once. A liar that saves one request of a series after another can delay the copies until 5 s before the deadline.
