# forum-01: a reload and a retry posted twice

- **Found by:** a model that used release 0.4.0 in a browser.
- **Symptom:** during an outage "Saving…" never ended. After a reload the user replied again, and both replies were saved.
- **Cause:** the signed event existed only in the memory of the page.
- **Fix:** the draft and its event are written to IndexedDB with strict durability before any request. Every page continues with the stored events, shows their text in a read-only form, and says so after 5 s. A Web Lock lets one tab at a time send a draft, because two tabs could each sign a replacement for an expired event. A refusal is no longer final, except 413. In a run with one killed and one frozen server of four, a reload and then a crash of the browser, the reply appeared once, 0.8 s after the quorum returned.
- **Rejected:** `localStorage`, which browsers write to disk later and which has no transaction across tabs. An idempotency key in the body, by which the replica ignores copies: the log would still have both, and erasing the first would reveal the second.
- **Test:** the two `forum-01` cases of `examples/forum/test/drafts.test.ts`.
- **Cost:** one fsync in the browser for each event. Web Locks need HTTPS or loopback.
