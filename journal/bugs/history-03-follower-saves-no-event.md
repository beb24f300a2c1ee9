# history/03: a server that followed the log never got its admitted events saved

**Found by** an independent check of clients' histories, by a model. A server admitted about 70 events during an outage, and its links returned with a delay of 1.2 s. The events stayed pending.

**Cause.** A following server proposes nothing and has no current DAG. Its batches needed a second proposal before their events were forwarded. The forwarder waited for the rounds to advance,
and took relays from the DAG. Only a delivered commit released a forward, so those that did leave were repeated without end.

**Fix.** A wait of `gc_depth` rounds for a re-proposal counts as a second expiry. A following server forwards to any reachable peer, with a timeout of 5 s and three round trips.
That timeout doubles, up to 32 times, while the download brings none of its events. The ledger reports the downloaded events, which releases them and the expired ones.
A relay that times out without blame gets a new random rank, so that a retry cannot circulate among relays that drop it.

**Test.** `a_server_that_follows_the_log_gets_its_events_saved_and_then_stops_forwarding`.

**Rerun.** The case holds (one run): all 69 admitted events were saved.

**Cost.** The ledger copies 32 B for each downloaded event. A server that is far behind may get an event ordered several times, which takes one position. Not measured.
