# scale/02: dials exhausted the descriptors and halted the server

- **Found by:** an independent test at scale, by a model.
- **How it showed:** with 1,000 peers of two addresses each and dropped packets, all 4,096 descriptors were in use, and a write failed.
- **Cause:** a dial opened a socket for every address in each of two attempts.
- **Fix:** an attempt has one socket and tries the addresses in turn, and the next attempt starts at the next address. A peer has at most two sockets: a new attempt, and either a slow attempt or a silent link.
- **Rejected or failed:** a semaphore over all dials would have let dead peers delay live ones. Starting whole attempts 250 ms apart lets the losing one replace the winner's link at the far end.
- **Test:** `network::dial::tests` assert at most two open attempts.
- **The first case, rerun:** holds, with at most 3,343 descriptors.
- **Cost:** a name whose first address drops packets is reached after one attempt interval (4 s) instead of 250 ms, unless the peer dials first. Later dials start at the address that worked.
