# switch-01: after a switch, damaged entries keep a server from signing

Open. Found by a model while it built the [switch](../switch.md).

**Cause.** A server selects its DAG by the control state. A start takes a stored copy of that state if the head certifies it, and otherwise applies the entries after the copy.
If one of those is damaged, the state is unknown until peers have repaired the entry.

**Test.** `switches::a_server_with_a_damaged_entry_signs_after_a_switch` blocks the repair for 10 s, and is expected to fail. Its control has no switch. Both must converge within 10 s once repairs arrive.
