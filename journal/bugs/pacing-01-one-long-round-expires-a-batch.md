# pacing-01: one long round made a batch expire, and submissions were refused

- **Found by:** CI. `paused-relays.toml` refused 715 events once, after a pause of 0.5 s. Release 0.4.0 has the bug too.
- **How it showed:** only on idle cores, where a round takes 5 ms. 240 pauses beside a busy compiler, in rounds of 40 ms, showed nothing. On idle cores it followed 3 to 10 of 30 pauses in two of three runs, one of them of 0.4.0.
- **Cause:** the backlog of the pause made three batches late by three rounds, and [Z2](../../docs/pacing.md#z2-high-load-and-delays) raised the interval from 2 ms to `max_round_interval_ms` at once. A local cluster sets that to 500 ms.
  The next batch took the uplink's rate of that half second. The rounds were short again, so `gc_depth` of them passed before it was sent. It expired, its events were queued again, and the windows closed.
- **Wrong guess:** a stalled `fsync` of the shared disk. A probe saw none above 0.2 s.
- **First attempt:** doubling the interval in each round. It ended these refusals, but `partial-batches.toml` still reached 500 ms, and refused events in 11 of 13 runs on two cores.
- **Fix:** the interval of a backlog is twice the usual one. The default maximum is twice `round_interval_ms`, so nothing changes there.
- **Test:** `a_backlog_doubles_the_interval_up_to_the_maximum`, and the scenario.
