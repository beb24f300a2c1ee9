# report-15: a directory store deleted other programs' `*.tmp` files (fixed)

- **Found by:** an independent test by a model.
- **Effect:** a directory with only `database.sql.tmp` passed for empty, and the server deleted the file.
- **Cause:** the listing hid every `*.tmp`, and the cleanup matched every one.
- **Fix:** the cleanup takes only `OBJECT.INDEX.tmp` with the prefix of one of the server's objects. The check for other contents reads the directory itself, and counts subdirectories other than `lost+found` and hidden ones.
- **Tests:** both in `stores::ownership::tests`.
- **Cost:** a new store in a directory with a subdirectory is refused, as the manual said. Stores in use are not affected.
