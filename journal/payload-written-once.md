# Writing each payload once

## Problem

A server wrote each event twice: in its batch to the write-ahead log, and as an entry to the log. With 100
servers on one disk, a 256 B event costs about 54 KB of writes. On a busy machine the disk took 1.2 to 1.4 GB/s
(16 parallel `dd` processes with `O_DIRECT`), and it never exceeded 1.9 GB/s. That puts the limit at 25,000 to 35,000
events a second, whatever the CPU does.

## Options

| Option | Verdict |
|---|---|
| Acknowledge a batch without storing it | Unsafe. After a power loss, an ordered batch may exist only on liars |
| Store an erasure-coded shard for each acknowledgement | The `f + 1` threshold of B3 guarantees one honest holder, which needs the whole batch |
| Keep write-ahead log files for good, and refer into them | One `fdatasync` a round, but vertices would be kept too, and the pool's loss detection assumes that files are recycled |
| Reflinks | Not on ext4, and batches are not aligned to blocks |
| A payload store that both logs refer to | Chosen. It costs a second `fdatasync` in rounds that use it |

Only the last was built.

## Design

The change is inside the storage crate, and the state machines do not know of it. An entry's event is a slice
of its batch's buffer, so the log finds its offset in the store by memory address. The store holds a reference
to each recent buffer, so an address cannot be reused. An event that is not found, as after a restart or in
catch-up, is written inline.

Batches are synced before their group is written. A damaged batch is therefore never a torn tail, and always
counts as a loss.

A first plan repaired corrupt events in place. That fails if the frame's references are what is corrupt: the
offsets are unknown, and the entries do not fit the frame. So a repair writes a patch file.

## Result

With the store, 100 servers committed 44,500 to 48,600 events a second in six runs, for which two copies would
need about 2.5 GB/s. No run on a quiet machine had the setting off at such a load, so the gain is inferred.

## Why it is off by default

A server with its own disk writes 15 MB/s at peak even with two copies. It would gain nothing, and would pay
with scattered reads: a batch is 2 to 4 KB at 100 to 400 servers, so a 32 KiB frame takes 8 to 16 reads. The
cost to catch-up from a cold cache is not measured. Batches that are never ordered would also stay on disk.

## Removal

[Format 5](segments.md) has no payload store: pruning, erasure and the repair all need an entry to be one record in one file. Release 0.3.0
(`9514d56`) has the last version. It was measured first, with 100 servers on one disk at 10,000 events a second for 10 s, alternately.

| `write_payload_once` | Load average | Written, GB | Saved a second | Refused | p99, ms |
|---|---|---|---|---|---|
| `true` | 77, 118, 176 | 2.7, 2.6, 2.1 | 9,785, 9,707, 7,182 | 0, 87, 14,904 | 2,235, 3,134, 5,496 |
| `false` | 91, 166, 185 | 4.7, 3.8, 4.0 | 9,165, 8,109, 8,170 | 3,095, 17,471, 16,629 | 2,347, 4,814, 5,244 |

A saved event costs 49 kB of writes instead of 28 kB. The setting `false` refused more in each pair, but other work raised the machine's load from run to run,
so the cost in throughput is not isolated. The earlier 65,000 opaque events a second on one machine would need 3.5 GB/s, which that disk lacks. A server with its own disk loses nothing.
