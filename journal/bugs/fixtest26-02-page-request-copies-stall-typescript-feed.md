# fixtest26-02: copies of a page request stalled the TypeScript feed

- **Found by:** an independent test of recent fixes, by a model. It was a regression of the attempt at [lead-06](lead-06-typescript-feed-lost-page-requests.md).
- **How it showed:** a proxy with one worker served the only server's pages in 8 s each. In 300 s the feed got 4 pages instead of 34. Behind an nginx rate limit of 6 page requests a minute, it got 3 instead of 22 in 240 s.
- **Cause:** a request without headers got a copy every 7 s, without backoff. The request rate exceeded the service rate, so the queueing delay grew beyond the timeout of 42 s.
- **Fix:** the copies are reverted.
- **Test:** in `faults.test.ts`, "a probe restarts only one slow page request of a server whose checkpoints are fast" again fails on any fourth request. It had detected the copies, and had been changed to allow them.
- **Cost:** lead-06 is open again.
