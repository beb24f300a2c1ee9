# fix-121: an emptied server refused a resume for its own first chunks

- **Found by:** an independent test of the fix of [ops-52](ops-52-snapshot-replaces-a-branch.md), by a model. That fix caused it, and no release has it.
- **How it showed:** without any fork, `resume sign` on an emptied server asked for `--discard-after` until all stripe tables had arrived.
- **Cause:** the server stored a few entries before its snapshot, and their head counted as a branch that the snapshot had replaced.
- **Fix:** a server that started empty, and has neither reached a target nor executed a commit, records no such head. The guide lets the others wait for their tables.
- **Test:** `a_snapshot_leaves_no_head_to_compare_if_it_replaces_only_the_first_download`.
- **Cost:** such a server does not notice if those first entries were of another branch. The servers that supplied them still compare their own heads.
