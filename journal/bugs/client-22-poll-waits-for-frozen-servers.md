# client-22: a poll waited 15 s for frozen servers

- **Found by:** an independent test by a model.
- **How it showed:** with two of four members frozen, `tail` printed its first entry after 21 s.
- **Cause:** the poll's timeout started only at the reply of a `current` server.
- **Fix:** it starts at the first valid reply, unless the caller needs a `current` server.
- **Test:** `a_poll_ends_at_its_timeout_although_no_server_is_current`.
- **Cost:** none.
