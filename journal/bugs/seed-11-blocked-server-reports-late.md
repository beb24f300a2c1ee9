# seed-11: a server that was blocked in two consecutive rounds reported it seconds late

Fixed. A model found it in seed 108 of `--small-segments --servers 4`, after it had restored that test's 200 seeds. It was listed as part of [seed-01](seed-01-late-server-without-twin-limits.md).

**How it showed.** With a `twin_limit_percent` of 0, three honest servers took 2 to 3 s for a round instead of 50 ms, and seals missed their timeout. Real servers take the same path once liars exhaust the limit on exposure (V9).

**Cause.** Peers forget a `Blocked` report at its sender's next vertex. The sender reset its timer only if a repair step saw it unblocked. If it was blocked again before that step, its next report waited for the stall timeout,
and the votes waited for that report. The timeout is five estimated rounds, so each slow round lengthened the next.

**Fix.** A server reports once for each round in which it is blocked, and repeats that after the stall timeout.

**Test.** `seeds::segments_are_sealed_in_time_with_a_twin_limit_of_zero` was an expected failure. The random draw no longer raises a limit of 0 in runs with small segments.

**Cost.** At most one `Blocked` message for each peer and round. The protocol is unchanged.
