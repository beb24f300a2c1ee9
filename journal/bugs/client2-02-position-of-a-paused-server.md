# client2-02: `tail` and `sign` took the position of a server that had just been paused

Found by an independent test of the clients, by a model. `tail` printed entries from 3,000 positions back as new.

**Cause.** The exception of client-01 for very slow networks applied at once, and so to a server that had not yet learned that it was behind.

**Fix.** It applies only after a whole `attempt_timeout` of replies without a `current` server.

**Test.** `client_faults::position_waits_only_once_for_a_frozen_server_and_not_less_for_a_paused_one`.

**Cost.** Where no server is ever `current`, signing takes 5 s longer.
