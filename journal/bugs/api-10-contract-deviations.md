# api/10: five deviations from the API's contract

**Found by** an independent test of the API, by a model.

**Symptom.** Unknown parameters were ignored on some paths; large HTTP/2 headers got a 431 without a label; headers could take 29 s; a page exceeded 4
MiB by one entry; day 2^32 got 400.

**Cause.** Each was local: a handler that read no query, the default of `hyper`, two timers in turn, a read that ends after its limit, and a `u32`.

**Fix.** Every path below `/v1/` parses its query. HTTP/2 decodes up to 64 KiB of headers and labels the refusal of more than 16 KiB. One deadline
covers the first head and the whole HTTP/2 preface. A page leaves room for its last entry. A day is any JSON integer. Also, 405 has `Allow`,
and each reserved connection of writes can hold 12 KiB, which a browser's submission needs.

**Tests.** `invalid_input::`, `isolation::oversized_http2_headers_get_a_labelled_error` and
`each_reserved_connection_can_hold_a_submission_of_a_browser`. Two tests had pinned the deviations: a page of 255 maximal events, now 254, and 400 for
day 2^32, now 404. All five checks of the case pass.

**Cost.** A client that adds its own parameter to such a path now gets 400, as documented.
