# fix-83: a returning server served an ordered body to its mirrors

- **Found by:** an independent test by a model, of the fix of [fix-63](fix-63-returning-server-serves-ordered-body.md).
- **How it showed:** a server that refused other reads during its download answered `POST /v1/sync` with the body, and its mirrors served it.
- **Cause:** that path was exempt, and a mirror took its log for complete once it had all that its upstreams had, however old that was.
- **Fix:** the three requests for entries pass the same check as other reads, and so does each read of an open stream. An upstream that is not `current` reports the age of its own confirmation, or that it is downloading, and a mirror inherits both. See [the decision](../unconfirmed-reads.md).
- **Test:** `a_server_that_downloads_an_order_sends_its_mirror_no_body_and_that_mirror_serves_none`.
- **Cost:** with a policy, a mirror downloads nothing from an upstream that is over 60 s behind and downloads.
