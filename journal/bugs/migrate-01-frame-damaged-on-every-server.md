# migrate-01: a migration drops the intact entries of a damaged frame

- **Found by:** the design of the migration, by a model.
- **Cause:** formats 2 to 4 have one checksum for each frame of about 32 KiB, and no position for an entry. Release 0.3.0 guessed at the rest of a damaged frame, and format 5 has deleted that code.
- **Effect:** none, unless the same frame is damaged on every server.
- **Mitigations:** `rampart migrate --check` finds the damage while release 0.3.0 can still repair it. A sole server refuses the migration. The damaged file is archived.
- **Expected failure:** `flipped_bit_in_a_frame_loses_only_one_entry`.
