# report-19: `0.0.0.0` was accepted as a member's address

Fixed. An independent test by a model found it.

**How it showed.** `member set-address`, `init --address` and `proposal create` accepted the address on which a server listens.

**Cause.** They checked only the syntax.

**Fix.** These commands and `public_address` refuse unspecified, multicast and broadcast addresses. Servers dial none from the log or from a peer. `peers` may still have one, because a server never dials its own entry.

**Test.** `member_changes::keys::an_address_that_no_host_can_dial_is_refused`.

**Cost.** A server with such a `public_address` does not start until it is corrected.
