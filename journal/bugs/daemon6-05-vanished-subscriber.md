# daemon6-05: on a quiet feed, a vanished subscriber kept its stream for 940 s

- **Found by:** an independent test of the daemon, by a model.
- **How it showed:** all packets to the client were dropped.
- **Cause:** the write timeout starts only when a write blocks, and heartbeats never filled the socket's buffer.
- **Fix:** API sockets have a `TCP_USER_TIMEOUT` of 150 s.
- **Test:** `the_kernel_closes_a_socket_whose_bytes_stay_unacknowledged` checks only the option, because dropping packets needs privileges.
- **Rerun:** the streams close after 152 s.
- **Cost:** none.
