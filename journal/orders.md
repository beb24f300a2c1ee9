# Orders: erasing a body on all servers

**Problem.** An operator could erase a body on one server. The other servers and all shards kept it, and if every server erased it before its seal, sealing stopped for good.
A stub has the leaf of its entry, so each receiver also needs a proof that a body may be absent.

## Changes to the design

| Design | Built | Reason |
|---|---|---|
| Enacted orders are a list of the snapshot, each with its path to the stripe's root | An index in the control state, encoded first | A list would be restored by the sealing worker, which lags by up to 16 segments. The control state is certified at every commit, and downloads, repairs and the audit already ask it. An order follows its targets, so whoever serves a target can prove the order like any entry |
| Pages append the receipts of orders | A client that meets an unexplained stub asks `GET /v1/proofs/orders` | Three page formats and the stream stay unchanged, and a client verifies each order once. It fetches the chain in the same way |
| Each receipt of an order has its own certificate | It shares that of the stub's receipt or the reply | One pairing check, and both are of one epoch |
| Any server accepts a stub with the receipt of an approved order within the grace period | Only clients and mirrors do, and mirrors without the period | Members get those bodies from members, so a liar should gain nothing from a cancelled order. A mirror keeps requesting the body anyway |
| A new seal attests only to the changed stripes | It attests to the whole shard | A shard is one object. Its unchanged stripes are verified while they are copied, and the earlier generation can then be deleted as a whole |
| The encoder computes the current generation | It computes generation 0, or a *draft* table without fragments once an order names its segment | A segment's end, and so its generation, is unknown when its shard is named. One component then builds all later generations, sealed or not |
| Recycled files of the write-ahead log are overwritten | After an erasure, each file is truncated instead of recycled, once | It needs no knowledge of which file has the body |
| The daily limit is unbounded | 1,000 by default, and at most 10,000 | It bounds the index, and the open orders |

The policy is four parameters, because a value cannot be a map. A retry of an erased event returns the caller's own bytes with the first position, which discloses nothing.

## Withholding

| Option | Decision |
|---|---|
| A filter in each HTTP handler | Rejected. Nine paths read entries, and the next one would forget it |
| Append the stub on approval, as a local erasure does | Rejected. Members need the body for their shards, and after a cancellation |
| The log's public reader returns stubs; the ledger and the encoder use other reads | Chosen |

The store gets the policy before the block with the order is appended, so no client sees an approval and then the body. The file `orders` covers the time between a start and the
restoration of the control state. A filter by `body_prefix` compares after the removal, or it would disclose a body byte by byte.

## Removal

No file lists the completed removals. A new order's targets are recorded until their segment is rewritten, and each process reads all stored targets once, which also covers a restored backup.

**Wrong guesses.**

- *A log that has just installed a snapshot has no body to remove.* Its earlier segments stay for the backfill. The simulator's search of all files found that.
- *The seals that a server has recorded follow the control state closely.* Under a flood of small segments they lag by thousands of entries, and the removal of a replaced shard waits with them.
  In a real federation that needs sealing to be 4 GiB behind, which `sealing_delayed` reports.

## Measurements

`benchmarks/erasure.py`: four servers with segments of 256 MiB on a tmpfs, an optimized development build, and a load average of 150 to 400 on 32 cores. No grace period. Seconds from the start of the command, for the slowest server:

| Order | Withheld | Segments rewritten | Earlier shards deleted |
|---|---|---|---|
| One body, five orders in two runs | 0.26 to 0.57 | 2.9 to 5.3 | 3.1 to 5.9 |
| 256 bodies in two sealed segments | 0.49 | 8.5 | 25 |
| 256 bodies in three, in the other run | 0.56 | 15 | 49 |

The first column is one commit. 256 random bodies touch about a third of the stripes, which are encoded one job at a time. Beside the first two rows' second run, 5,000 events a second had a p99 of 0.65 s.
A disk, pruned segments and larger federations were not measured.

## Voided orders

A resume never shortens a stored log, so a server that has applied a voided order has lost or moved its `data/`. The targets are therefore appended to a file in the home.
Those that the log does not explain are withheld, and removed if a segment has them. At first they only kept bodies out of writes, which missed a restored `data/`.
Treating them as local erasures would rewrite every named segment after each loss of the file `withheld`, and read all targets before a start.

**One byte.** A separate option for the orders of a downloaded chunk moved the last refusal of a flood scenario from below its limit of 14 s to 14.3 s, although that scenario has no order.
The two optional fields now share a byte, so recorded schedules stay as they were. That test's margin is within the noise of a schedule.

## Limits

- An enactment copies the index of all targets on the ledger's thread, and each stored copy of the control state has it. That cost was not measured.
- The write-ahead log discards its files only while the server extends the DAG.
- `archived-*` files are reported, and not deleted.
