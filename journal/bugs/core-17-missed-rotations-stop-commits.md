# core-17, doc-10, user-13: a server that had missed changes of keys got no link

Fixed. Independent tests by models found core-17 and user-13. The manual described doc-10.

**How they showed.** A server was down during two rotations, and another crashed. The three intact servers committed nothing (core-17). If all members that a server knew had rotated or left, its operator had to copy
`configurations.json` (doc-10). The join guide saved only the first page of the chain, and the joiner never linked (user-13).

**Cause.** The chain travelled only over links, and TLS rejected every key that the chain lacked.

**Fix.** An unknown key starts a [chain exchange](../finding-the-federation.md) in place of the hello, and the next dial forms the link. `init` also warns about a missing page.

**Tests.** `member_changes::returns::servers_that_know_no_current_key_return_and_join`, and `network::chain_exchange::tests` for the limits.

**Cost.** Any party can now complete TLS, which costs one more Ed25519 verification than its refusal. Exchanges use at most an eighth of one core and of the uplink. Both ends need 0.5.0.
