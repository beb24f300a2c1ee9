# client-31, client-32, client-37: a mirror's relay stalled

Fixed. An independent test by a model found all three.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| client-31 | After a burst of 3.3 MB on 1 Mbit/s, at most 187 of 800 events were saved | Eight requests of up to 1 MiB shared the link, timed out, and were repeated at that size | The relay sizes its requests as the clients do, with their `RequestSize`, and splits a repeated one |
| client-32 | An upstream that refused after 9 s kept every first attempt | Only silence counted as a failure | An answer after more than 3 s counts too |
| client-37 | Two accounts that the upstreams refuse filled the queue, and others got 429 | A refused event stayed for 32 attempts, and each retry of its client added a copy | An event leaves once all connected upstreams have refused it for a lasting reason. Copies of saved events are dropped before they are sent |

**Tests.** `mirrors::relay`, one for each.

**Cost.** A mirror's first requests have at most 48 KiB together, and the limit grows with each answer. An upstream's own 429 still keeps an event queued, which the mirror's quotas bound.
