# history-34: a power loss turned a restored body back into a stub

- **Found by:** an independent test by a model, in a random schedule of the history checker. Release 0.4.0 has the bug too.
- **Effect:** a server fetched a body after `erase --undo` or a cancelled order, and then lost power. It answered 451 for that body from then on, and never fetched it again.
- **Cause:** the new record was synced, but not its row in `offsets-FIRST`. The position then left `withheld` durably. The old row named the stub's record, which is intact, so nothing reported damage.
- **Fix:** the store syncs the records and the rows before any position leaves `withheld`. That also covers a process that is killed after the append, and whose successor finds the body.
- **Cost:** two more fsyncs for each segment in a poll that finds bodies.
- **Test:** `a_restored_body_survives_a_power_loss`.
