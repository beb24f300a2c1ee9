# read-05: one forced `finish` ended the other operators' refusals

- **Suspected by:** a reading of the code, by a model. A test confirmed it.
- **How it showed:** an outdated export of the only intact signer let `plan` and `sign` pass, and `finish` refused. One operator with a lost disk forced it. In a second attempt, the others' `finish` passed without any option, and voided 20 receipts.
- **Cause:** `finish` clears the mark of a lost disk, so that server then signed as intact. Its export also made the steps ignore all certificates of the old epoch, as if a resume had decided about them.
- **Fix:** a forced `finish` or `follow` writes `data/forced-epoch`, and the server counts as lost until its epoch has a commit. Only such a commit, which proves a quorum's `finish`, or the own log makes the old certificates obsolete.
- **Test:** `one_forced_finish_ends_no_refusal_of_the_other_signers`, in which the others then resume with every receipt.
- **Cost:** a second resume directly after a forced one needs the option again.
