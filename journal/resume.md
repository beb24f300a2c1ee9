# Resume in a new epoch

## Problem

More than `f` lost disks stopped the log permanently, although the other servers held everything. And ordering on a quorum changes what a commit orders, so 0.1.0 needed an upgrade path.

## Options

| Option | Verdict |
|---|---|
| Let wiped servers sign again on an operator's word | Rejected on paper: they may equivocate in the old DAG, and more than `f` of them can fork it |
| A new genesis file that names the old log | Rejected on paper: the federation ID changes, and with it every event signature and receipt |
| Switch the rules at an agreed commit | Rejected on paper: a joiner rebuilds the ordered batches from the history, and would apply the new threshold to the old commits |
| Resume from the longest stored log | Rejected on paper: a client can hold the only copy of a certificate |
| Replay every signer's write-ahead log, and sign one checkpoint that starts an empty DAG. Chosen | One mechanism for both problems |

The epoch is in the commit index, so the checkpoint's encoding and all clients stay as they are. Of the old rules only the replay's thresholds remain. A running server pays nothing,
so there is no figure from the model.

## Checks

Two fixtures of `920c0be` have 36 receipts each, of which the later ones exist only in write-ahead logs. All survive the upgrade. `docs/resume.md` was also run as written: four servers of 0.1.0
stopped under load, upgraded, lost two disks, and resumed with one absent. All 51 receipts matched the final log.

## What a second reading found

Both were in cases that the first tests had built only with differing entries.

- **A planner that lacked only empty commits** passed the check of the exported certificates, because the logs were equal. Its replay could not start at the other server's head, so it omitted that server's
  uncertified commits without a message. That server would refuse to sign, but a quorum of wiped servers could void the receipt. The plan now fails and names the server.
- **A voided branch without new entries** certifies a kept prefix under a higher commit index. A server with that head, or a joiner to which one faulty source sent it, dropped verified entries
  and halted with a storage error. A download now skips such a certificate.

## What remains

With more than `f` lost disks, servers that pass for intact can void the receipts of an absent one ([K2](bugs/K2-quorum-voids-receipts.md)). A void receipt still verifies.
[operator/01](bugs/operator-01-signed-resume-deadlocks.md) has the reason that `sign` no longer changes the epoch of links.
