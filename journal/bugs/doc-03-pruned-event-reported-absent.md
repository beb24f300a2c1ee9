# doc-03: a pruned event was reported as absent

- **Found by:** a model's reading of the manual, and then an independent test by a model.
- **How it showed:** `fetchEvent` found nothing although two listed archives had the event, its retry was `refused`, and the dashboard said that no event has this ID.
- **Cause:** all three ignored `first_indexed_position`.
- **Fix:** absence needs `f + 1` servers with the whole log, or all listed ones; otherwise the lookup fails. The retry searches the event's window in the verified log, from the position at which clients sign. The dashboard names the positions that it has searched.
- **Test:** `an_event_is_absent_only_on_the_word_of_enough_servers_with_the_whole_log` in `client_answers`, and the same in `answers.test.ts`. Also `the_retry_of_a_pruned_event_finds_its_outcome_in_the_log`, and the lookup in `dashboard.test.ts`.
- **Cost:** the lookup of an absent event fails while too few such servers answer. A search can read a whole `replay_window`, and its outcome is unknown if the timeout ends first.
