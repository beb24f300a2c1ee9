# import-31: an import ignored a shard whose upload had started

- **Found by:** a model's reading, during an independent test of the operator's tools.
- **How it showed:** a moved `data/` had a shard only as `NAME.moving`, and the import reported that the source lacks it.
- **Cause:** only the server's own store knew that name.
- **Fix:** the import reads it too.
- **Test:** `imports::an_import_returns_the_shards_of_a_data_directory_that_was_moved_away` in `sealing`.
- **Cost:** a second request for each object that the source lacks.
