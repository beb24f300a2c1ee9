# U7: a reply combined two states of the server

**Found by** an independent check of clients' histories, by a model.

**Symptom.** `expiry_too_far` with the label `no_quorum`, and `is_recovering` with `is_accepting_events`. Each was seen once. Both races are confirmed
by reading, and were not reproduced on processes.

**Cause.** The code came from the state before the checks, and the label from the state after them. The status read the snapshot of consensus twice.

**Fix.** A reply that is not labelled `current` turns that code into `unavailable`. `is_accepting_events` also needs an open admission in the snapshot
that gives `is_recovering`.

**Tests.** `only_a_reply_labelled_current_calls_an_expiry_too_far`. The second race has no test: it needs a new snapshot between two reads of one
function.

**Cost.** None.
