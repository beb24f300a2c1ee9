# ops3-01: a quorum of detected copies continued the old log once all servers answered

- **Found by:** an independent test of the operator's tools, by a model. An earlier one had it as a lead.
- **How it showed:** four servers, or three beside a lagging one, were restored from `cp -a` copies. All became `current` without a warning, and 100 positions got a second receipt. Copies from before the first start began a second log.
- **Cause:** a copy accepted the replies of all peers, whatever their disks were. A stale disk also counted the replies of copies, so two stale copies could recover from each other.
- **Fix:** a recovery reply says whether its sender is an unconfirmed copy. A copy needs `f + 1` other replies, which include a signer of every certificate, and a stale disk counts only those. A waiting copy reports a lost disk, so the cause is `too_many_lost_disks`.
- **Exception:** a home without any sign of a start accepts the replies of all peers, because the installation steps of 0.2.0 make such copies ([ops2-04](ops2-04-installation-makes-a-copy.md)). If every server is restored to that state, the run equals a founding; this is part of [K1](K1-old-copies.md).
- **A regression, fixed:** `cluster up` then waited in vain on a copy of a development cluster. It now accepts a directory in which every home is a copy and none shows a rollback: `a_copy_of_a_stopped_cluster_starts`.
- **Rejected on paper:** stopping only if the home's stamp proves a rollback, which misses restored whole homes. No reply from a copy at all, which would stop a restart of one moved server beside an absent one.
- **Tests:** `disk_copies::a_detected_copy_needs_more_than_f_peers_that_are_no_copies`, `a_stale_disk_counts_a_copy_only_once_that_is_confirmed`, and on processes `moved_homes::`. `restored_files_sign_nothing_until_the_newer_server_answers` had failed at random, when two stale copies recovered from each other.
- **The first case, rerun:** no second receipt in any of its three variants.
- **Cost:** further values of one field in a recovery reply. If `q` or more servers are moved at once, which includes a sole server, commits wait until the operators delete the stamps ([core2-03](core2-03-moved-servers-wait.md)).
