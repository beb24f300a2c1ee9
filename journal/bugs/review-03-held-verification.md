# review/03: a server that its peers overtook never verified a batch

**Found by** an independent review with random settings for each server, by a model. Batches expired without a fault, and posts took over 9 s.

**Cause.** A job that is not full waits until shortly before the next proposal. Peers with a shorter interval made the server propose earlier, and each proposal moved that time again.

**Fix.** A payload that has waited through two proposals is no longer held.

**Failed attempt.** The first version released a payload after one proposal. That also starts an additional small job in ordinary rounds, whenever a batch arrives just before the proposal.
It changed the timing of `commits_resume_after_every_honest_server_has_referenced_its_own_wide_twins` enough to take 20.2 s against its limit of 20 s. That scenario is bimodal
without the fix too: 12 seeds took 8 to 11 s or 17 to 23 s.

**Test.** `a_batch_is_verified_although_every_proposal_comes_before_its_due_time`.

**Rerun.** The case holds (one run): the slowest of 42 posts took 1.75 s, and no batch expired.

**Cost.** None in rounds that keep their pace. An overtaken server acknowledges up to two rounds late.
