# seed-09: a start fails after a snapshot and a power loss

Fixed. Found by simulator seed 4001002446 at `40ecc347`, which a model ran. It has four honest servers, pruning, one switch and resumes.

**How it showed.** Server 0 loses its disk, installs the snapshot at position 580, fetches the earlier stripe tables, and loses power. Its next start failed with `StoreError::Pruned(581)`.

**Cause.** `Tree::prepend_table` writes Merkle nodes without a sync. Only a flush of the tip synced them, but every manifest recorded the shorter missing prefix. So the manifest relied on nodes that the power loss dropped.

**Fix.** `write_manifest` syncs the nodes after it has read that prefix. `seeds::a_server_that_has_installed_a_snapshot_starts_after_a_power_loss` fails without that.

**Wrong first attempt.** Skipping a snapshot whose root cannot be read let the server start, but it then never served position 670.

**Damage on the device** had the same effect: [store-16](store-16-snapshot-check-needs-pruned-nodes.md).
