# clients/13: a burst of submissions blocked the event loop

**Found by** an independent test of the clients, by a model. 200 concurrent calls paused it for 6 to 10 s.

**Cause.** Each call had its own time slices, and checked each certificate again.

**Fix.** All calls share one queue of computations, with one slice in each turn of the loop. `Federation` remembers the last 256 valid quorum signatures. Concurrent `signEvent` calls share one query.

**Tests.** In `faults.test.ts`: "concurrent calls share one checkpoint request and one check of a certificate"; "concurrent computations share one time slice in each turn of the event loop".

**Rerun.** In two runs on an overloaded machine, the longest pause was 509 ms, above the case's 500 ms, and 237 ms.

**Cost.** A receipt's check waits for a page's check that started earlier.
