# client6-05: `signEvent` failed early if another call was open

**Found by** an independent test of the clients, by a model. A call threw after 0.6 s, although it must wait 5 s for a `current` server.

**Cause.** It joined an open query for the position, and shared its failure.

**Fix.** A call that has joined a query which fails starts or joins one more.

**Test.** In `faults.test.ts`: "a call that has joined an open query outlasts its failure".

**Rerun.** The call signed after 1.9 s. **Cost.** Such a call takes up to twice as long to fail.
