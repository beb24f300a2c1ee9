# core-55: a server whose addition was void stayed in the old epoch, with wrong advice

- **Found by:** an independent test of the core, by a model.
- **How it showed:** after a resume had voided its addition, a server stayed without links, and a second proposal to add it became void. Its status suggested a moved address.
- **Cause:** its home's chain names it as a member, and a member enters an epoch only by `finish`. The docs said that it follows by itself.
  The members no longer knew its key, so its dials ended in a chain exchange, which ignored the epoch that they stated.
- **Fix:** a later epoch in a chain exchange counts as `peer_epoch_mismatch`. With `f + 1` such peers, a member's message names `resume finish`, which checks the plan and removes the transition after `--discard-after`.
- **Rejected on paper:**

  | Option | Reason |
  |---|---|
  | Follow the epoch unless the *log* has the server as a member | A true member that has joined, lost its disk and missed the resume has the same files and gets the same hellos. It would vote in an epoch that its operator's `finish` may refuse |
  | Follow it without signing, until a certificate proves the transition void | That member would download the epoch, after which `finish` skips its checks |
  | Follow if the members do not know the key | They know it as soon as the second proposal has passed |

- **Test:** `a_joiner_whose_addition_is_void_asks_for_finish_and_is_added_again`. Without the fix it fails at the status.
- **Cost:** the operator runs one command. A server without membership that dials the members now follows their epoch before they know its key.

The same test noted that `member_count` can be ahead of `configuration_number`. It belongs to `role` and `server_index`, which all describe the newest known configuration, and the docs now say so.
