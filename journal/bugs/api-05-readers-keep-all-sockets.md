# api/05: readers kept the sockets that submissions and health checks need

**Found by** an independent test of the API, by a model.

**Symptom.** With every socket held by readers that ask twice a second, a submission and `/livez` got no reply in 30 s.

**Cause.** Only a connection that had been idle for 1 s could be replaced, and each request restarted that time.

**Fix.** While an accepted socket waits and none can be replaced, each HTTP/1 reply closes its connection, and no request restarts the idle time,
which covers HTTP/2.

**Rejected.** Closing any connection between two requests at once races with a proxy that reuses it, which then answers 502.

**Tests.** `requests_do_not_restart_the_idle_time_while_a_socket_is_needed`. In the case both probes get 200 within 0.8 s.

**Cost.** At the limit on sockets, clients reconnect more often.
