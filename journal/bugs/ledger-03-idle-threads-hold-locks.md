# ledger/03: the ledger and the prover waited for locks that idle threads held

**Found by** an independent test of the ledger, by a model. On a core with ten busy loops the ledger stalled for over 9 s, and a day of 2 s took 15.7 s.

**Cause.** Threads in `SCHED_IDLE` took the mutex of their pool and that of the ledger's mailbox. Such a thread may not run for seconds.

**Fix.** An `IdleThread` exchanges jobs and results through atomic pointers, and is woken by `unpark`. A `proof-relay` thread of normal priority waits for each
verification and passes its result on; nothing waits for that thread. The prover waits only until its job is due. `WorkerPool` refuses the idle class.

**Rejected.** The standard library's channels lock a mutex to wake a receiver, and parking_lot's condition variables lock a bucket that all threads share.

**Test.** `a_thread_that_does_not_run_delays_no_caller_and_accumulates_no_jobs` tests the mechanism; the stall itself needs the kernel to preempt a thread inside a lock.
The case holds.

**Cost.** One more thread for each concurrent verification, and verifier threads stay once started. The allocator and the kernel still have locks of their own.
