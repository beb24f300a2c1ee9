# fix-151: a fork can halt a server with `checkpoint_mismatch` (open)

- **Found by:** an independent test by a model, in 3 of 9 attempts on delayed links. Release 0.4.0 had it in 2 of 4.
- **How it showed:** the only server of one branch returned while the other one was one commit ahead. It then served no download, so `resume plan` had no quorum.
- **Cause, by reading:** it has executed that commit without a certificate. The other branch's certificate arrives before the proof of the fork, and a halt without a proof ignores all later ones.
- **Workaround:** deleting only `data/halt` passed 7 of 7 times, and the guide has that step.
- **Not tried:** letting a valid proof of a fork replace that halt. The repository has no test for it.
