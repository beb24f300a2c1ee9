# fixtest21-02: a recovered server left its `data/` unmarked until its next start

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** exchanged volumes were accepted at that start, as in core6-02.
- **Cause:** since fixtest18-01, a recovering server does not mark a used directory.
- **Fix:** it does once it is `current`.
- **Test:** `a_server_marks_an_adopted_data_directory_once_it_has_recovered`.
- **Cost:** a server that recovers fully on another member's unmarked directory becomes its owner.
- **Rerun:** the script of the find holds.
