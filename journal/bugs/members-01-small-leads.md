# members-01 to members-04: four leads from reading

A model found all four by reading. Each test fails without its fix.

| ID | How it showed | Cause | Fix and cost | Test |
|---|---|---|---|---|
| members-01 | `max_disk_bytes = 80` pruned all that may be pruned | A number is bytes | A number from 2 to 99,999 needs a unit, and `"80B"` is one. A home with such a value does not start until it is corrected | `a_limit_is_a_size_a_share_or_unlimited` |
| members-02 | `RampartSlowSubmissions` fired if all submissions took 2.6 s | The quantile is interpolated in a bucket from 2.56 to 5.12 s | One more bucket ends at 5 s | `a_server_writes_no_core_dump_and_has_a_latency_bucket_at_5_seconds` |
| members-03 | Outside systemd a crash could write the keys to a core dump | Only the unit file set the limit | The server sets its soft limit to 0. `prlimit` raises it for a running process | The same |
| members-04 | A proposal with exactly `q` votes returned to `voting` after one of them turned to no and any other change was activated | The switch counted the yes votes again | From protocol version 9 on it does so only if one has lapsed or the quorum has risen | `one_no_vote_and_an_unrelated_switch_reopen_no_proposal_from_version_9_on` |

Three other leads were fixed already: the reuse of `keys/next.json`, the shared owner of the day's progress, and the undocumented `--server` of `rotate-keys`.
