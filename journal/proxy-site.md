# What the nginx site stores and publishes

A model's review found that the site wrote request bodies above 64 KiB to disk, published `/metrics` and `/v1/diagnostics`, limited single IPv6 addresses,
and closed a browser's `EventSource` permanently with a 502. `tests/proxy_site.rs` runs the site in a real nginx whose temporary directory is deleted.

| Request bodies | Result |
|---|---|
| Buffer 1 MiB in memory | Rejected: one address could hold 1 GiB with its 1,024 requests (calculated) |
| Buffer nothing | Rejected: every slow upload would occupy the server's write class, and end after its 10 s |
| Buffer only a declared length below 60,000 bytes | Chosen. Every single event fits. A larger bulk request has the server's 10 s, as without a proxy |

The published paths are an allow list. The operator's paths are closed to loopback too, because an onion service or a TLS terminator makes every client a loopback one.

An `EventSource` stops for good after any status but 200, and reconnects after a stream that ends. So the site answers its 429 and 5xx with an empty stream.
Only requests with `Accept: text/event-stream` get that, so other clients still see the cause.
