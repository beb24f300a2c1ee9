# fix-api-05: the nginx site's own 429 had no `Retry-After` or `code`

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** an address with 1,024 open requests got nginx's HTML page.
- **Cause:** the limit that K17 added used the default error page.
- **Fix:** a named location returns `overloaded` as JSON, with `Retry-After`. It has no label, like nginx's other errors.
- **Test:** none in CI, which has no nginx.
- **The first case, rerun:** holds.
- **Cost:** none.
