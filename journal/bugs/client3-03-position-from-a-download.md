# client3-03: the Rust client took a position from the middle of a download

Found by an independent test of the clients, by a model: `tail` printed 900 old entries as new.

**Cause.** The poll waited 5 s for a frozen server. The other server's download ended meanwhile, and its new status vouched for its old checkpoint. Only one server was asked for its status.

**Fix.** Every server that is catching up is asked for its status, and then for its checkpoint again.

**Test.** `client_faults::position_is_neither_later_than_the_first_poll_nor_older_than_the_live_status`.

**Rerun.** No stale position. **Cost.** One more request where no server is `current`.
