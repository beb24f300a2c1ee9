# erase-02: a joiner stores no shard of a segment with a locally erased body (open)

- **Found by:** an independent test of erasure and joining, by a model.
- **How it shows:** a wiped server that has erased one body computes no shard of that segment during its backfill, and still submits `holding`.
- **Cause:** the backfill encodes only its own copy, and does not fetch the body into memory as the sealer does.
- **Why it matters:** nothing is lost while no server prunes. Pruning relies on `holding`, so it needs this fix first.
