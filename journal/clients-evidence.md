# Clients' evidence

## Problem

Snapshots of more than `f` whole machines restore every input of the servers ([K1](bugs/K1-old-copies.md)), and a resume of such servers voids receipts unnoticed ([K2](bugs/K2-quorum-voids-receipts.md)).
Only clients hold the proof. A certificate that contradicts the log makes the existing fork proof. The hard case is one beyond the log: a lagging server and a rolled-back one see the same.

## Options for a certificate beyond the log

| Option | Verdict |
|---|---|
| Halt, at once or after a timeout | Rejected on paper: anyone could halt every lagging server |
| Remember it, and halt when the log contradicts it | Rejected on paper: by then the federation has issued conflicting receipts |
| Give it to consensus as a peer's certificate | Rejected on paper: the server signs all checkpoints below it, and then halts alone with `checkpoint_mismatch`, without a proof for the others |
| Sign nothing until the stored log has reached it | Rejected on paper: the store trails execution, so a stream of the newest certificates would keep healthy servers from signing |
| Sign nothing until that checkpoint is computed or stored. Chosen | A server is silent only while its signature is not needed. No rule tells a lag from a rollback |

## Wrong guess

"The certificate covers all earlier checkpoints, so nobody needs them" was incomplete. If only a faulty aggregator holds the certificate and presents it, honest servers that cannot compute its commit
sign nothing, and no server has stored it. So a ledger that has executed the pending checkpoint stores it, and the others download it. It waits 500 ms first, because storing it at once could preempt an aggregator's broadcast.

## Bounds

A request has one certificate and one BLS verification, on the history threads, which have the lowest priority and a fair queue. A certificate is written and sent to peers only if it stays pending for 500 ms.
A server keeps only the highest, so a lower one of a third branch is forgotten; its client gets `pending`, and must present it again.

Four servers of a development build with 500 events/s, and 128 concurrent senders for 8 s. One run each, on 32 shared cores with a load of about 26, so the latencies are noisy.

| Flood | Requests | p99 of events | Refused events, halts, writes |
|---|---|---|---|
| None | 0 | 150 ms | 0 |
| Forged certificates | 15,598 | 305 ms | 0 |
| The newest certificate of another server | 10,634 | 170 ms | 0 |
| One old receipt | 20,248 | 163 ms | 0 |

`rampart present` takes 9 ms for one receipt.

## Tests

`evidence::`, in the ledger's tests and on processes. With the check in `sign_checkpoints` removed, `a_receipt_beyond_a_rolled_back_log_stops_all_commits_until_a_resume` fails.
