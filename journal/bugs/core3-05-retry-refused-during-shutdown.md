# core3/05: a stopping server refuses the retry of a saved event

Fixed. Found by an independent test of the core, by a model.

**Symptom.** While a SIGTERM waited for a blocked disk, retries of saved events on open connections got 503 `unavailable`, with a label beyond their positions.
That breaks the promise that a retry returns its position in any state.

**Cause.** The signal dropped the task that checks submissions together with the listeners. Open connections lived up to 3 s longer, and refused whatever they could not queue.

**Fix.** That task lives as long as the connections. It refuses new events once the input queue of consensus is closed.

**Test.** `daemon::a_retry_gets_its_position_while_a_shutdown_waits_for_a_blocked_disk`.
