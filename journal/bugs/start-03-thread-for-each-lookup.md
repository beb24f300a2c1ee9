# start-03: each DNS lookup had a thread of its own

- **Found by:** an independent test, by a model.
- **How it showed:** 267 servers with named peers exhausted a machine's 32,768 process IDs.
- **Cause:** `getaddrinfo` blocks, so the fix of scale/03 gave each peer a thread. A smaller pool would bring scale/03 back.
- **Fix:** `hickory-resolver` sends the queries from the event loop. One thread reads `/etc/hosts` and `/etc/resolv.conf` for each lookup.
- **Not used:** one shared resolver with the library's defaults. By its source, it reads both files once, asks the DNS for the other family of a name
  in `/etc/hosts`, orders the name servers by speed, and can hold 12 sockets for a lookup, against the three that daemon6-02 reserves.
- **Test:** `pending_lookups_delay_no_other_name_and_take_no_thread`, `a_silent_name_server_is_followed_by_the_next_one`.
- **Rerun:** two servers of 100 in a network namespace, with a mock name server that ignores the other 98 names. The peak is 28 threads and 317 descriptors,
  against 124 and 118 at `9514d56`. The link forms after 0.16 s, against 0.28 s. The case of 267 servers was not rerun.
- **Other pools:** by reading, each has a constant size or that of `worker_thread_count`, and each caller of `spawn_blocking` has one job at a time.
- **Cost:** names that only an NSS module knows, such as those of mDNS, do not resolve. IPv4 addresses are tried first.
