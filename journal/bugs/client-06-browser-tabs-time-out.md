# client-06: several browser tabs timed out on an idle feed

**Found by** an independent test of the clients, by a model. Five tabs reported timeouts of a healthy server.

**Cause.** Chromium's cache lock runs requests for one URL in sequence.

**Fix.** Requests use `cache: "no-store"`.

**Tests.** "the client works in a browser, from another origin" in `client.test.ts` checks the cache mode.

**Rerun.** Holds: no error in 20 s.

**Cost.** Not measured. No format or protocol change.
