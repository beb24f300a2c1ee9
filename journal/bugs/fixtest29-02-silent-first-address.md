# fixtest29-02: the TypeScript client kept an address that connected but never replied

- **Found by:** an independent test of the fix of client7-04, by a model.
- **How it showed:** with a round trip of 300 ms, the first of two addresses lost large packets. After one aborted connection, every call failed.
- **Cause:** only a timeout of the TCP handshake ended an origin's longer attempt timeout.
- **Fix:** a reply timeout ends it too.
- **Test:** "a reply timeout restores the default attempt timeout".
- **Cost:** one call still fails. A distant origin needs a second connection again after a reply timeout.
- **Rerun:** one call fails after the abort, and all later ones succeed. At a round trip of 20 ms every call fails, as in all earlier versions, because Node.js keeps the first address that connects.
