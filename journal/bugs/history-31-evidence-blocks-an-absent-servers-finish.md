# history-31: uncompared evidence blocked an absent server's `finish`

- **Found by:** an independent check of the promises, by a model. No release has it.
- **How it showed:** a server stored a presented receipt, installed a snapshot beyond it, stopped before the comparison, and missed a resume. Its `finish` refused, and told it to run beside its peers, which had left its epoch.
- **Cause:** own evidence at a pruned position refused every step, but only peers of the same epoch can supply the stripe.
- **Fix:** `finish` warns instead, unless the server has halted. `plan` and `sign` still refuse. A quorum has signed by then, so that refusal could save no receipt.
- **Test:** `an_uncompared_certificate_blocks_no_finish`.
- **Cost:** if that receipt was of another branch, its client learns so only by presenting it again, as it must after `pending`.
