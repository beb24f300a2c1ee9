# doc-11: one member's control event stops the feeds of 0.3.0 (open)

- **Found by:** a reading of the manual, by a model.
- **How it shows:** a client of 0.3.0 cannot decode an entry of the kind `control`, and any member can add one to an upgraded federation.
- **Cause:** that client rejects an unknown kind. Clients from 0.4.0 on are not affected.
- **No fix in the servers:** a feed verifies every position against the certified root, so a server can neither omit nor rewrite the entry. Keeping it out of the log changes the execution of protocol version 8, and a later version is itself activated by control events. A refusal at the API does not bind a faulty member, which puts the event in its own batch.
- **Test:** `one_member_cannot_end_the_dormancy_of_an_upgraded_federation`, an expected failure.
