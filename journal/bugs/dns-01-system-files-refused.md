# dns-01: the resolver refused files that the C library accepts

- **Found by:** an independent test, by a model. It compared a server with `getent` on 24 sets of files, in a network namespace with a mock name server.
- **How it showed:** a server never dialled a named peer if `/etc/hosts` had a comment in Latin-1, if `/etc/resolv.conf` was missing or listed no name server,
  or with `options timeout:0`. An unknown line logged a warning when it was read, which is at each lookup.
- **Fix:** invalid UTF-8 is replaced, the default name server is 127.0.0.1, the timeout is at least 1 s, and the parsers log nothing.
- **Test:** `a_hosts_file_with_a_latin1_comment_resolves_its_names`, `resolv_conf_has_the_defaults_of_the_c_library`. All 24 sets now resolve.
