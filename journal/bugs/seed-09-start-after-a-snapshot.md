# seed-09: a start fails after a snapshot and a power loss

Open. Found by simulator seed 4001002446 at `40ecc347`, which a model ran. It has four honest servers, pruning, one switch and resumes.

**How it shows.** Server 0 loses its disk, installs the snapshot at position 580, and restarts twice without a fault. It then requests the positions 357 to 380 as a repair, and loses power.
`resume plan` fails with "cannot read the active configuration", and the next start with `StoreError::Pruned(581)`.

**Cause.** `ControlTracker::open` looks for a base snapshot. `is_log_prefix` reads the root at a size from the first stored position less one on, and the tree answers `Pruned`. Why it lacks those nodes is not traced.

**Test.** `seeds::a_server_that_has_installed_a_snapshot_starts_after_a_power_loss` is expected to fail, and allows no other violation.
