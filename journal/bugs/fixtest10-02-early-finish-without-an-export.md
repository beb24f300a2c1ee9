# fixtest10-02: an early `finish` without an export blocks the resume (open)

- **Found by:** an independent test of the fix of [ops4-02](ops4-02-early-finish-blocks-the-resume.md), by a model.
- **How it showed:** two of six signers had intact disks. The seventh server returned and ran `finish` without an export, before the others. It could then never sign, and their `finish` waited for its signature.
- **Cause:** that fix exempts a server without an export in `DIR`, which it takes to have missed the resume.
- **No fix:** `DIR` does not show whether the others have started the epoch with `--discard-after`. If they have, an absent server must join with a plain `finish`. Refusing both cases is the failed attempt of ops4-02. Telling them apart needs a new file that `finish` publishes, which was not tried.
- **Manual:** "Absent servers" says to export first while the others have not finished.
- **Test:** expected to fail: `a_server_without_an_export_does_not_finish_while_the_others_need_its_signature`.
- **Cost:** none.
