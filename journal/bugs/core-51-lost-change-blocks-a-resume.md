# core-51: a lost change of members blocked the resume after an earlier rotation

- **Found by:** an independent test of the core, by a model.
- **How it showed:** all servers that had stored an addition lost their `data/`, and downloaded the log of one that had missed it. They stayed `share_missing`, and `resume export` refused.
- **Cause:** a server did no work on its membership while its home's chain had later members than its log, so it never derived the share of its log's coin. The coin of the genesis needs no derivation, which hid that. [core-44](core-44-fork-after-a-rotation.md) was the same mistake after a fork.
- **Fix:** it derives and recovers its shares in that state too, and still deals and signs nothing.
- **Rejected on paper:** deriving only once the download has stalled for 4 s. An operator who stops the server when it has the log would get the refusal.
- **Test:** `a_resume_voids_an_addition_that_only_the_homes_know_after_a_rotation`.
- **Cost:** a server that downloads several changes may derive coins that it never uses. One job runs at a time, so its last coin waits for at most one of them.
