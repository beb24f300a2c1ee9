# fix-54: one archive's erased body stops another server's backfill

- **Found by:** an independent test by a model, of the fixes for 0.5.0.
- **How it showed:** the only archive had erased a body locally. The `first_indexed_position` of a server with a short link to it stayed above that segment.
- **Cause:** the archive answered every request with the stub. While such a chunk was verified or paced, the backfill did not repeat its request for the stripe, which suspended the decoding before the distant peers answered.
- **Fix:** the backfill keeps requesting the stripe in those polls.
- **Test:** `withheld_bodies::a_backfill_decodes_a_body_that_the_only_and_nearest_archive_has_erased`.
- **Cost:** none.
