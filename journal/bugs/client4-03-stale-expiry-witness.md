# client4-03: `submit_bulk` gave `Refused` for events that `f + 1` servers had called expired

Found by an independent test of the clients, by a model: with two of four servers listed, about a quarter of the expired events were `Refused`.

**Cause.** An attempt fetched the server's certificate once, at its first `expired` frame. That certificate was older than the expiry position of an event in a later frame, so the server did not count as a witness, and was not asked again.

**Fix.** The attempt fetches the certificate again if a frame has a higher expiry position. It stops once a server fails to prove a frame, so a liar cannot cause a request for each frame. `Expired` still needs a certificate from each of `f + 1` servers.

**Test.** `client_faults::later_expired_frame_gets_a_newer_certificate_until_one_is_too_old`.

**Rerun.** 527 `Expired` and no `Refused`. None of those events is in the log.

**Cost.** Two requests and one certificate check for each such frame, which delay the later frames of that reply.
