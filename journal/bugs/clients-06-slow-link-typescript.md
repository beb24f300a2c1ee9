# clients/06: the TypeScript feed had a total timeout for each page

**Found by** an independent test of the clients, by a model. Only clients/01 hid it on a slow link.

**Cause.** The 7 s ignored progress.

**Fix.** A request times out only when no byte arrives. A change of server keeps the earlier request open, and divides the page size by four if a body was in transfer.

**Tests.** In `slow-link.test.ts`: "a page arrives over a link that needs longer than the request timeout".

**Rerun.** `followFeed` delivered at 2 Mbit/s.

**Cost.** Not measured. No format or protocol change.
