# client-38: a mirror with a void log was briefly `current`

- **Found by:** an independent test by a model.
- **How it showed:** after a rollback, a mirror with one frozen upstream labelled void entries `current` for a round trip.
- **Cause:** it confirmed the claims of a later epoch's upstreams by position alone, and its restart waited for the frozen one.
- **Fix:** a claim counts only from an upstream with the newest members and the epoch of the stored log. The first poll that sees a resume ends all.
- **Test:** `a_mirror_with_a_void_log_is_never_current_beside_a_frozen_upstream`.
- **Cost:** none.
