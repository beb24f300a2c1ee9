# client4-02: `submitEvent` returned long after `timeoutMs` in a burst

**Found by** an independent test of the clients, by a model. The last of 3,000 concurrent calls with a timeout of 1 s returned after 7 to 10 s.

**Cause.** The check of the event waited in the queue of computations without a deadline.

**Fix.** The timeout cancels the check. The call returns `unknown` and sends no request. In the original script, the last call returns after 1.3 s.

**Test.** "a submission times out behind queued computations, and sends no request" in `backlog.test.ts` fails without the fix.

**Cost.** An invalid event whose check has not run by the timeout gives `unknown` instead of a `VerificationError`.
