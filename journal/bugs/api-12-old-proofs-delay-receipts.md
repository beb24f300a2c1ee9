# api/12: retries of old events delayed all bulk receipts

**Found by** an independent test of the API, by a model.

**Symptom.** Beside 7 MB of retries a new event's receipt took 25 s.

**Cause.** A proof that reads up to 1 MB for each event ran on the pool of new receipts, at the cost of one lookup.

**Fix.** Only proofs whose nodes are in memory use that pool. The others are point reads, in jobs of 32 hashes that are charged as 512 entries.

**Tests.** `only_proofs_from_memory_use_the_threads_of_new_receipts`. In the case the receipt takes 0.2 s.

**Cost.** Retries of old events run at the lower priority of point reads. Not measured.
