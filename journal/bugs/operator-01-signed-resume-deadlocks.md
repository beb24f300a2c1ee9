# operator/01: a resume that more than f servers had signed deadlocked after one fault

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Two of four servers signed, and a third lost its disk (01b) or refused (01). No later plan reached a quorum, although one disk held the whole log.

**Cause.** One number gated signing, links and downloads, and `sign` raised it before the plan was known to work. A signer could neither serve nor download the log.

**Fix.** `sign` records the plan's epoch and size in `epoch.json`, which suspends consensus and nothing else. The write-ahead log stays. Only `finish`, with a quorum, changes the
epoch of links. Servers can still end in different epochs without the files to finish: `resume follow` links them in any one epoch, without signing. It also frees homes that
the previous release has left in this deadlock.

**Rejected.** Linking under the epoch of the stored head cuts a wiped server off from a running epoch. Certified entries in the resume's files would limit the gap to 2 GiB.

**Tests.** `split_attempts::signers_of_an_unfinished_plan_serve_the_log_and_sign_nothing`, `servers_without_the_files_of_an_epoch_follow_it_and_sign_the_next_plan`, and
`random_orders::`, which draws steps of up to four attempts, crashes, two lost disks and corrupt entries. CI runs 16 seeds, and 400 have passed. Copies of both cases hold. Case 01 needed `--discard-after` for its first plan and that plan's signatures,
which K2's fix refuses. Case 01b no longer requires a refusal of a short log, because the download now succeeds. Signatures by the previous release, then `follow`, completed with every receipt.

**Changed test.** `operators_upgrade_long_waves_and_an_absent_server_joins` let signers join without `finish`, which the procedure never offered: its step 5 is for every operator. The table of causes of 0.2.0 did tell such a server to wait for the download, and now names `finish`. They now serve the old log, and then finish without storing the epoch's first block.
As before, the four running servers must download that block from the only one that has it, and become `current` without a restart.

**Cost.** `epoch.json` has version 2, and the resume's files too. Both versions are read. The previous release refuses version 2, as it must: it would sign.

**Rerun after the fixes of ops3-01.** Both copies of the cases hold, with every receipt.
