# check-07: old reads are refused after a snapshot and a resume (open)

The [promise check](../promise-check-0.4.0.md) ran again on `d2e7289d`, beside the whole test suite and at a lower CPU priority. Two of its ten runs failed, which had passed on `ebd44731`. Neither is traced, and neither lost a receipt or forked.

- Four servers, two restored disks: server 0 installed the snapshot at position 10,752, was killed, and started after a resume. 30 s later it refused nine earlier positions with `history_pruned`. The other three served them.
  A backfill of stripe tables that does not continue is the suspect.
- Seven servers and a `false-recovery,no-acks` liar: 30 events exceeded the latency limit, the listed one by being pending for 8 s, and one label was `no_quorum`. The lack of CPU time may explain it.
