# K11: a read error in a mapped file was a SIGBUS

**Known from** a caveat of the manual. An independent test, by a model, then showed that a bit of `accounts.bin` that flips after the start gives a wrong age.

**Cause.** `index-N` and `accounts.bin` were mapped, and the records of the second had no checksums.

**Fix.** No file is mapped. Small runs keep their buckets in memory, and large ones read them. The start keeps a checksum of each 16 buckets of `accounts.bin`, which a lookup reads and verifies.
A file of up to 1 MiB stays in memory. A handler for SIGBUS would have kept the speed, but needs unsafe code and detects no flipped bit.

**Tests.** `truncation_of_open_runs_raises_no_signal_and_heals`, which ended with SIGBUS before, and `change_of_an_open_account_file_is_an_error_and_no_wrong_age`. Both cases hold.

**Cost.** A lookup among 12 million accounts took a median of 1.9 µs in one run of the test profile on a busy machine; the manual had 0.52 µs. Each server does one for each event.
Checking that file takes 0.28 s instead of 0.09 s. By calculation, it needs 3 MB of private memory in each process, and the buckets of the ID index up to about 45 MB that were file pages before.
