# doc-08: commits stop if all honest holders of an ordered batch lose it (open)

- **Found by:** a model that read [the limits of the argument](../../docs/protocol.md#limits-of-the-argument).
- **Cause:** every server must execute the commit that orders the batch, and none can get it. A resume drops that commit.
- **Test:** `lost_disks::commits_continue_after_all_honest_holders_of_an_ordered_batch_lose_their_disks` is expected to fail. With one of two holders wiped, the event is saved. With both, commits stop, and the status names the lost disks.
- **Not fixed:** it takes more than `f` faults. An ordered batch has `f + 1` holders or more, and a wiped one counts as faulty until the GC round has passed its acknowledgements.
  Skipping the batch would fork the log if an unreachable server has executed it, and no server can tell that from a loss.
