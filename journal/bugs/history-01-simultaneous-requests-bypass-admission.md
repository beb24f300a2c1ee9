# history/01: simultaneous bulk requests bypassed admission

**Found by** an independent check of clients' histories, by a model.

**Symptom.** Twelve requests of 1 MiB were all admitted, and took up to 47 s.

**Cause.** Admission was read on arrival, and the queues before consensus counted events, not bytes.

**Fix.** Consensus publishes the total bytes that it takes, and the API compares each event with that credit. A first bound of three admission limits
was too small for an idle server ([fix-api-03](fix-api-03-idle-server-refuses-bursts.md)) and ignored the size of one request
([api/14](api-14-large-request-on-slow-link.md)).

**Tests.** Those of fix-api-03. In the case the slowest admitted request takes 3.6 s, and 3.2 s with default settings.

**Cost.** The part of a burst beyond 4.5 s is refused. Not measured at 400 servers.
