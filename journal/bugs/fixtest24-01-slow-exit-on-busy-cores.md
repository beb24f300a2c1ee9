# fixtest24-01: on busy cores, a server exits late and keeps the lock of `data/` meanwhile (open)

- **Found by:** an independent test of the consensus fixes, by a model. Release 0.2.0 has it too.
- **How it showed:** beside four busy loops on its core, a server took 4 to 7 s to exit after SIGTERM or SIGKILL. Beside 50 on two cores it took over 60 s.
- **Cause:** `idle-prover` and `proof-verifier` have `SCHED_IDLE`. A thread must run to exit, and the process keeps its descriptors until the last one has.
- **No fix was tried.** After SIGKILL the server cannot raise their priority. A normal priority would take CPU time from consensus, and a separate process for proofs is a new mechanism.
- **Test:** `the_exit_of_a_server_waits_for_no_thread_of_idle_priority` shows the mechanism, and is expected to fail.
