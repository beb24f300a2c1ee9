# release-02: admitted events exceed 5 s when the disk or CPU time is the limit (open)

`benchmarks/overload.py` gave a p99 of 6.7 to 8.7 s for the disk and 4.4 to 6.1 s for CPU time, in three runs each on Zen 3. `7e359d8` had 4.8 and 5.2 s on Zen 5.
It is not traced. Format 5 writes each event twice, which is the first suspect for the disk.
