# fixtest10-02: an early `finish` without an export blocked the resume

- **Found by:** an independent test of the fix of [ops4-02](ops4-02-early-finish-blocks-the-resume.md), by a model.
- **How it showed:** two of six signers had intact disks. The seventh server returned and ran `finish` without an export, before the others. It could then never sign, and their `finish` waited for its signature.
- **Cause:** that fix exempted a server without an export in `DIR`, which it took to have missed the resume.
- **Fix:** the exemption is gone. A `finish` with at most `f` intact signers, and without all signatures, writes `finished-INDEX.bin`. Only that file lets a server that has not signed finish too. A forged one can force a new attempt, and voids nothing.
- **Tests:** `a_server_without_an_export_does_not_finish_while_the_others_need_its_signature`, and `an_exporter_joins_an_epoch_that_has_started_without_its_signature`.
- **Cost:** one more file to publish, and such a `finish` needs a writable `DIR`. With a `DIR` that lacks the file, an absent server needs `--discard-after`.
- **Rerun:** the case holds on real processes, in an independent test by a model.
