# check-07: old reads are refused after a snapshot and a resume

The [promise check](../promise-check-0.4.0.md) ran again on `d2e7289d`, beside the whole test suite and at a lower CPU priority. Two of its ten runs failed, which had passed on `ebd44731`. Neither lost a receipt or forked.

- Four servers, two restored disks: server 0 installed the snapshot at position 10,752, was killed, and started after a resume. 30 s later it refused nine earlier positions with `history_pruned`. The other three served them.
- Seven servers and a `false-recovery,no-acks` liar: 30 events exceeded the latency limit, the listed one by being pending for 8 s, and one label was `no_quorum`. The lack of CPU time may explain it.

## The refused reads

- **Wrong guess:** the resume stops the backfill. In 100 seeds of the simulator, a server that was killed 0 to 285 ms after an installation served all history after a resume with two restored disks.
- **Cause:** the tables are fetched from the snapshot's own segment backwards, so they need its seal. The records of that seal follow the snapshot, and the encoder records it. The encoder uses only idle CPU time for its first minute after each start,
  and that run had none. The original run is lost, so this is the one mechanism found that gives its symptom.
- **Fix:** the encoder runs at the normal priority of history jobs while the log starts after a segment without a recorded seal.
- **Test:** `snapshots::a_joiner_without_idle_cpu_time_fetches_the_tables_at_once_also_after_a_restart` in `ledger`.
- **Cost:** about one segment is encoded at that priority after an installation.
