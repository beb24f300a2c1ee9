# overload-03: new connections wait in the kernel, where nothing refuses them

- **Found by:** the measurements of [the API's overload](../api-overload.md#beyond-the-limit-on-connections), which has the figures and two fixed causes.
- **Remaining cause:** two shared cores accept and refuse about 15,000 connections a second. Beyond that the queue of 4,096 overflows, and clients retransmit their SYN with backoff.
  A modest client at another address saves all its events, with a p99 of 2.7 to 4.6 s. One at the flood's address saves about half.
- **Not tried:** a longer queue, which needs a higher `net.core.somaxconn` than the default.
- **Test:** `a_request_behind_excess_connections_is_answered_quickly`, an expected failure.
