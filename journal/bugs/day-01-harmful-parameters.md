# day-01, journal-18: valid parameters stopped days or sealing for good

- **Found by:** an independent test by a model (day-01), and a review of the membership (journal-18).
- **How it showed:** a proposal could set `day_iterations` to 2^53 - 1. A change never affects the running day, so no later proposal helped. Additions could exceed the members that `segment_bytes` suffices for.
- **Cause:** each parameter had a range of its own, chosen for the encodings. Nothing compared it with the others, with the members or with real time.
- **Fix:** `parameter_hazards.rs` has [the limits](../../docs/founding.md#harmful-values). The founding's commands, `proposal create`, a yes vote and the policies refuse such values. Under protocol version 9 a passed proposal with a long chain or too many members is void. Under version 8 servers send no `ready`, so it activates only with a quorum of 0.4.0 and liars.
- **Tests:** `control::tests::hazards`, `policy_follows_no_majority_to_a_day_that_never_ends_or_is_too_short`, `plan_and_deal_refuse_parameters_that_stop_days_or_sealing`, and rows in the tests of `proposal create` and `cluster up`.
- **Cost:** commands that took these values now fail. A federation that has one keeps running, and can still change its other parameters and replace members.

One run of each extreme on 4 or 7 processes, with 200 events a second for 8 s, days of 2 s and segments of 64 KiB:

| Parameters | Result |
|---|---|
| `wave_length` 8 with `gc_depth` 12, also with 16 leader slots; 16 slots on four servers; `round_payload_bytes` 4,096; `gc_depth` 1,000 with `registration_step` 1 | All saved, days end, segments are sealed |
| `replay_window` 1, 4 and 64 | 3, 10 and 214 of about 1,600 saved, because the load signs with an older position |
| `stripe_entry_count` 1 | All saved. No segment is sealed in that time, against four with 64 |
| `day_min_duration_ms` 1 | All saved, and 93 days pass, so a proposal lasts 3 s |

The limits for tables and manifests are calculated: with the default segment and stripes of one entry, a table has up to 150 MB, and a message 2 MiB.
A `replay_window` or stripe above its limit can still be too small for the load, which no command knows.

| Option | Verdict |
|---|---|
| Narrow the ranges of `validate` | Rejected: existing genesis files and version 8 need them |
| Let a lower `day_iterations` apply to the running day | Rejected on paper: a quorum could shorten a day, and every verifier of a day's proof would need the new rule |
| Compare with this machine's speed | Rejected on paper: servers would disagree. 50 million steps a second is over twice the speed from which the default was derived, so an accepted chain ends within days |
| Void short days too | Rejected: development federations and the simulator use them. Only the commands and policies refuse them |
