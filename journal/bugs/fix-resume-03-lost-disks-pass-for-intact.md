# fix-resume-03: four kinds of lost disk escaped the refusal of a resume

- **Found by:** leads of an independent test of the operator's tools, by a model, which tests on real homes confirmed.
- **How it showed:** two of four servers had lost their disks, and resumed with a lagging third. No step refused, although only the absent server could have the last receipts ([K2](K2-quorum-voids-receipts.md)).

| Cause | Fix | Test in `restored_homes::`, which failed before |
|---|---|---|
| A server exported as intact once its recovery had set the signing floor | It counts as lost until its log's GC round reaches the floor, as for `current` | `a_server_counts_as_lost_in_a_resume_until_commits_have_passed_its_signing_floor` |
| A server whose payload store had lost batches exported as intact | It counts as lost while its write-ahead log refers to them | `a_server_whose_payload_store_has_lost_batches_counts_as_lost_in_a_resume` |
| `finish` trusted exports from before further commits and the loss of the signers' disks | Exports of servers that have not signed do not count | `exports_from_before_the_loss_of_the_signers_disks_do_not_replace_a_signature` |
| `sign` after `finish` replaced the signature with one of an intact disk | It keeps the mark of the earlier file, and reports a loss without that file | `a_signature_that_is_repeated_after_finish_still_reports_the_lost_disk` |

- **Refuted:** that a server after `resume follow` confirms lost disks without its write-ahead log. It handles no recovery request: `a_follower_confirms_no_lost_disk_and_keeps_its_own_mark` passed without a change.
- **Cost:** in these cases `finish` needs one more signature, or `--discard-after`.
