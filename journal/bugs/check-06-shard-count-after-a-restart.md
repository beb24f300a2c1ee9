# check-06: `missing_shard_count` is 0 after a restart until the check has run (open)

- **Found by:** the [promise check](../promise-check-0.4.0.md), seed 98. A wiped member restarted during its shard repair. Half a second later it was `current` with a count of 0, and lacked two shards.
- **Cause:** the count has only the defects that this process has found. The check needs the seals that the encoder records, and `encoded_position` was still 0.
- **Effect:** the guide's condition for wiping the next server holds too early. No entry was lost in that run. The guide now asks for ten minutes after a restart, which is an estimate and no bound.
- **Proposed fix:** add the sealed segments that the pass has not checked to a separate field of the status, and require 0 for both.

It was found too late for a fix and a test in this release.
