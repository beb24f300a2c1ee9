# fix-44: the exporter deleted the only copy of saved entries (fixed)

- **Found by:** an independent test by a model of the fix for ops-11, on four real servers.
- **Effect:** three members lost their disks, and the export survived. Seconds after a resume with `--discard-after`, the server deleted about 300 events with receipts from it. By the code, a wiped mirror did so without any option.
- **Cause:** void objects were in one class with damaged ones, which the exporter replaces or removes.
- **Fix:** before it replaces or removes any invalid object, it copies the intact pages to `void-FIRST-LAST-DIGEST.gz`, unless the log has their root. The rule does not ask why the object is invalid,
  so it covers mirrors, damaged void objects and certificates of a voided change of members. A voided chain is kept too. [The design](../verified-exports.md#void-entries) has the options.
- **Test:** `exports::a_resume_moves_void_entries_to_erasable_objects_and_verify_refuses_two_branches`, which extends that of ops-11. No test has a mirror, a damaged void object or a voided chain.
- **Cost:** void objects take space until the operator deletes them. An invalid object is read twice more. While void objects exist and any body is withheld, each start reads them once,
  and the server keeps 16 bytes for each of their bodies. A full store delays an erasure in a void segment, and reports `export_failed`. Release 0.4.0 ignores the objects, also in erasures.
