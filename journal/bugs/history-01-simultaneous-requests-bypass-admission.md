# history/01: simultaneous bulk requests bypassed admission

**Found by** an independent check of clients' histories, by a model.

**Symptom.** Twelve requests of 1 MiB were all admitted, and took up to 47 s.

**Cause.** Admission was read on arrival, and the queues before consensus counted events, not bytes.

**Fix.** The server counts the bytes that consensus has got beyond its last decision to admit, and refuses further requests above three times the
admission limit. The driver reports which bytes that decision covers.

**Rejected.** Admitting only a prefix of one request: the limit of an idle server among 400 is far below 1 MiB, although its relays carry that
quickly. So one request can exceed the limit, and below about 7 Mbit/s one request of 1 MiB takes over 5 s (by calculation).

**Tests.** `simultaneous_requests_are_bounded_until_consensus_has_room_for_them`. In the case the slowest admitted request takes 4.1 s, and 2.5 s with
default settings.

**Cost.** A burst above about four times the admission limit is now refused. Not measured at 400 servers.
