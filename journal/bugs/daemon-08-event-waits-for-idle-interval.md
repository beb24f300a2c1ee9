# daemon/08: an event waited for a whole idle interval

**Found by** an independent test of the daemon, by a model. With `idle_round_interval_ms = 10000`, about one post in 15 took 10 s.

**Cause.** Peers left the idle pace only for a vertex with a batch. A server that had already proposed the next round needed their vertices before it could propose its events.

**Fix.** Such a server is stalled by its own, shorter interval, and already announces its latest vertex. A peer now takes an announcement above its quorum round as load until that round has its quorum.

**Test.** `an_event_does_not_wait_for_the_idle_interval_of_other_servers`, in which an event took 59 s before.

**Rerun.** The case holds (one run, on busy cores): the slowest of 347 posts took 1.5 s.

**Cost.** Such an event still waits for up to a stall timeout. A server with a much shorter idle interval than its peers now shortens their idle rounds to its stall timeout. A faulty one could already do more with tiny batches.
