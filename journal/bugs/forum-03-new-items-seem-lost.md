# forum-03: new items seemed lost, and outages showed a raw error

- **Found by:** a model that used release 0.4.0 in a browser.
- **Symptom:** reply 51, a new thread below 50 others and community 51 were not shown. A reply to a removed thread was accepted. An outage showed the client's internal error.
- **Cause:** the page was reloaded at its first 50 rows, the communities had no second page, and no rule closed a thread.
- **Fix:** the browser goes to the new item, and `?reply=ID` selects the page of a reply. All lists have pages in both directions. A reply after its thread's removal is ignored, and its author is told so. A failure to sign says that nothing was sent.
- **Test:** the three `forum-03` cases of `examples/forum/test/drafts.test.ts`.
- **Cost:** replies that an existing database has after a removal disappear.
