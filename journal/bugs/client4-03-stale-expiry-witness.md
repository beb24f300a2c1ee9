# client4-03: `submit_bulk` gave `Refused` for events that `f + 1` servers had called expired

Found by an independent test of the clients, by a model: with two of four servers listed, about a quarter of the expired events were `Refused`.

**Cause.** An attempt fetched the server's certificate once, at its first `expired` frame. That certificate was older than the expiry position of an event in a later frame, so the server did not count as a witness, and was not asked again.

**Fix.** After its last frame, an attempt requests [statements of absence](client-03-one-server-proves-expiry.md). The rerun is of an earlier fix, which fetched the certificate again.

**Test.** `client_faults::each_expired_frame_needs_a_statement_that_reaches_its_expiry_position`.

**Rerun.** 527 `Expired` and no `Refused`. None of those events is in the log.

**Cost.** An expiry is proven only at the end of the reply, which waits for the pending events.
