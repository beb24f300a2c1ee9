# journal-19, journal-24: each event is written twice (open)

- **Found by:** the benchmark of 100 servers on one disk, which saved 37 to 48% of the peak load. On a tmpfs they save about 70%.
- **Cause:** an event is in its batch in the write-ahead log, and in its entry in a segment. [Format 5 removed the shared payload store](../payload-written-once.md#removal), because pruning, erasure and repair need an entry to be one record.
- **Test:** `slow_disks::a_server_writes_each_body_once` is expected to fail. A simulated server writes 2.4 B for each byte of a body.
- **Not fixed:** a server with its own disk writes about 15 MB/s at the peak load, and loses nothing. [release-02](release-02-overload-of-disks.md) has the latency of a full disk queue.
