# fix-63: a returning server served an ordered body during its download

- **Found by:** an independent test by a model, of the fix of [erase-05](erase-05-erased-body-still-shown.md).
- **How it showed:** a mirror that returned over a slow link served the body while `catching_up`, (a) if the first policy was set in its absence, and (b) while it downloaded a snapshot.
- **Cause:** (a) the API read the policy from the stored log, and no certificate reveals a change of parameters. (b) `catch_up_target` was that of the download of entries, which waits for the snapshot. A member also has none between two targets.
- **Fix:** (a) a read on a server that is over 60 s behind and knows no policy makes it ask its peers for the next transition. It is served once a peer has answered, within the last 60 s, that there is none. A transition with a policy counts at once. (b) `catch_up_target` is set whenever the ledger has a target, and a download counts for 10 s after its last one.
- **A mistake on the way:** those 10 s never ended on a mirror that follows a minority of its upstreams. It now serves reads once it has what all connected upstreams had 60 s ago.
- **Rejected:** refusing all reads during a download. Federations without a policy would lose those reads for nothing. A wait of 2 s for the answer was too short behind a download at 20 kB/s.
- **Tests:** `a_downloading_mirror_serves_its_log_unless_a_policy_was_set_in_its_absence`, and an assertion in `a_download_that_outlasts_its_snapshot_keeps_its_chunks`.
- **Still open:** after its first seconds, a server serves its stored log until a peer shows it a later certificate. The first answer about the chain counts, so a lagging or lying peer opens the reads until another's transition arrives.
- **Cost:** without a policy, a lagging server delays its first read by a round trip, which a download can stretch to 10 s and then a 503, and a start without peers delays reads for up to 2 s. With a policy, a server that catches up with a federation without a quorum refuses reads for those 10 s. The request exists in 0.4.0, so no format or protocol changes.
