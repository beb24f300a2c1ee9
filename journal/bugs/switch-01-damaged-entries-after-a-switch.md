# switch-01: after a switch, damaged entries keep a server from signing

Partly open. Found by a model while it built the [switch](../switch.md).

**Cause.** A server selects its DAG by the control state. A start takes a stored copy of that state if the head certifies it, and otherwise applies the entries after the copy.
If one of those is damaged, the state is unknown until peers have repaired the entry.

**Partial fix.** On a quiet log the last copy could be days older than the last change. A changed state is now also copied after a minute. That costs one write a minute at most, fewer than the peak load causes.
Test: `restart_needs_no_entry_a_minute_after_the_last_change_of_the_state`.

**Why the rest stays.** Closing that minute needs a synced copy in each commit with a record, which any faulty member can force, of up to 12 MB. The server counts toward `f` until its repair, like any other with damaged entries.

**Test.** `switches::a_server_with_a_damaged_entry_signs_after_a_switch` blocks the repair for 10 s, and is expected to fail. Its control has no switch. Both must converge within 10 s once repairs arrive.
