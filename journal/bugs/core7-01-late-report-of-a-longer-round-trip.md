# core7-01: a server refuses submissions after its round trip rises (partly fixed)

- **Found by:** an independent test of the core, by a model.
- **How it showed:** after a step from 4 ms to 800 ms, the server was not `current` for about 30 s.
- **Cause:** a link reports the minimum of four samples, which were 8 s apart. Until the report, a nearby quorum keeps its short rounds.
- **Fix:** a sample that exceeds the minimum by a sixteenth of `ping_interval` (at least 125 ms) schedules the next ping a quarter of that interval after the last.
  Below 24 servers, regular pings stay 2 s apart.
- **Tests:** `a_rise_of_the_round_trip_is_reported_early_but_short_queueing_delay_is_not`, `varying_samples_at_most_quadruple_the_pings_of_a_large_federation`.
- **Still open:** the server refuses submissions for up to 8 s. Four samples of 800 ms take longer than `gc_depth` short rounds:
  `a_rise_of_the_round_trip_is_reported_within_gc_depth_rounds` is expected to fail. Fewer samples were not tried, because queueing delay would then lengthen rounds.
- **Cost:** queueing delay counts as distance once it lasts 1.5 s (22 rounds in a large federation), instead of 12 s. Rounds still lengthen to at most 200 ms.
  On four processes with 2% loss, or pauses of 0.3 or 1.5 s, median and p99 latency did not change.
  From 24 servers, stable links send no more pings. If three of four samples are high, pongs are a calculated 3% of the messages instead of under 1%.

| Rerun on processes | Refusals before | After |
|---|---|---|
| 4 servers, 800 ms, 321 submissions | 236; 306; 308 | 79; 38 |
| 7 servers, 900 ms | 259 | 48 |
| 7 servers, 600 ms | 310 | 0 |
| 4 servers, 200 events/s, 400 ms and 600 ms | 1,005 and 919 | 41 and 62 |
