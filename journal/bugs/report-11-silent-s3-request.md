# report-11, report-12 and report-13: S3 timeouts, retries and listings (fixed)

All three were found by an independent test by a model, with a proxy before MinIO. The tests are in `stores::s3::tests`.

| Bug | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| report-11 | One unanswered request stopped the export for 14.5 minutes, without a cause | The deadline grew with the requested range | A request fails after 20 s without a byte, or 40 s for an upload, whose last bytes wait in the socket | `a_silent_endpoint_times_out_whatever_the_size_of_the_request`, `an_upload_that_makes_progress_outlasts_the_timeout` |
| report-12 | One 503 ended `storage verify` and `storage import` | No retry | Each request is repeated after 5xx, 429, a timeout or a broken connection: for 25 to 90 s in a command, and 0.5 s in a server. A broken download continues at its offset | `a_read_survives_a_busy_endpoint_and_keeps_the_bytes_of_a_broken_reply` |
| report-13 | Listings in Google Cloud Storage's namespace were refused | The library requires Amazon's | The root tag is replaced before parsing, so any default namespace works, or none. Elements with a namespace prefix are still refused | `a_listing_may_have_any_namespace` |

- **Rejected:** the blocking client of `reqwest`. Its timeout covers a whole upload, and a watchdog could not cancel the request. The store now drives the asynchronous client on the calling thread.
- **Cost:** a command with a wrong endpoint fails after 25 s instead of at once. In a server, the first call to a dead endpoint takes 0.3 s longer. No real provider was tested.
