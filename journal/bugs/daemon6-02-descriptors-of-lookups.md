# daemon6-02: a DNS outage exhausted the descriptors and halted the server

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** 400 named peers, three nameservers, a limit of 4,096 open files, and clients at their limit.
- **Cause:** the reserve for peers ignored the sockets of lookups, one for each nameserver.
- **Fix:** a named peer reserves four descriptors.
- **Test:** `a_peer_with_a_name_reserves_descriptors_for_its_lookup`.
- **Rerun:** a peak of 3,364 descriptors, and no halt.
- **Cost:** with a low limit, two fewer clients for each named peer.
