# fixtest18-06: behind nginx, a vanished subscriber kept its stream for 941 s

- **Found by:** an independent test of the fixes, by a model.
- **Cause:** the socket belongs to the proxy, which keeps reading the heartbeats. Its `send_timeout` starts only when a write blocks.
- **Change:** the proxy's set-up now includes `net.ipv4.tcp_retries2 = 8`. The server cannot see that client, and the site's file cannot set a sysctl.
- **Check:** with that value the streams closed after 110 s, in one run of the finding test. There is no test in CI, because it would need privileges.
- **Cost:** every TCP connection of that host gives up sooner.
