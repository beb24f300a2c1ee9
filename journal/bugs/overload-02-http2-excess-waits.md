# overload-02: the excess of HTTP/2 submissions waits instead of being refused

- **Found by:** the measurements of [the API's overload](../api-overload.md), and confirmed by an independent test, by a model.
- **How it shows:** two cores save 25,189 a second in a closed loop. Offered 150,000 on 16 connections, they save 24,449 with a p99 of 3.2 s, and refusals take 2.9 s.
  On 3,000 connections the figures are 19,533, 5.0 s and 4.6 s. One run each, at a load average of 30.
- **Cause:** a refusal costs 8 µs, so refusing 120,000 a second would take the whole API thread.
- **Test:** `most_of_a_large_http2_burst_is_refused_and_not_delayed`, an expected failure.
