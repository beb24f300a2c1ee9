# fixtest18-01: one wrong start on an unmarked `data/` locked its owner out

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** the first start after an upgrade had exchanged volumes. The right servers were then refused.
- **Cause:** the fix of core6-02 marked a directory for whoever opened it first.
- **Fix:** a used directory is marked only by a server that finds its own write-ahead log there.
- **Limit:** until its owner has opened it with this release, a directory has no protection.
- **Test:** `a_server_refuses_the_data_directory_of_another_member`.
- **Rerun:** both cases hold. **Cost:** none.
