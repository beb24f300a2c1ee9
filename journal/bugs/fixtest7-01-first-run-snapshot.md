# fixtest7-01: snapshots of `data/` from the first run forked the log

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** two of four servers got snapshots of `data/` from their first run with stamps, in homes without `stamp.json`. 100 positions got a second receipt.
- **Cause:** a regression of [fixtest3-01](fixtest3-01-rebuilt-homes-stop-commits.md): until its second start, every home counted as one that is always rebuilt.
- **Fix:** a home is expected to keep its stamp from the first durable write, until a start finds it rebuilt.
- **Test:** `a_snapshot_of_data_from_the_first_run_is_a_copy_in_a_home_without_a_stamp`.
- **The first case, rerun:** holds.
- **Open, in [K1](K1-old-copies.md):** a snapshot from a run in a rebuilt home, in a home that is rebuilt again, has the inputs of a container's restart. Expected to fail: `a_snapshot_of_data_from_a_run_in_a_rebuilt_home_is_a_copy_in_a_home_without_a_stamp`.
- **Cost:** the second start of a home that is always rebuilt needs the replies of all servers or of a signing quorum ([core2-03](core2-03-moved-servers-wait.md)).
