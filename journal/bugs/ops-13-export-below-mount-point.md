# ops-13: an unmounted volume got a second export below its mount point (fixed)

- **Found by:** an independent test by a model.
- **Effect:** no cause appeared, and the real export kept a body whose order was approved meanwhile.
- **Cause:** unlike the shards' store, the export's had no recorded marker, so an empty mount point passed for a new store.
- **Fix:** `export-store` records the URL and the marker. It is in the home and in `data/`, because a replaced disk loses one and a rebuilt container the other.
  The server checks the marker after each task and once a minute, so an unmount while it runs has a cause too.
- **Test:** `exports::an_unmounted_volume_gets_no_second_export_and_its_segments_count_as_unexported`.
- **Cost:** a store that was emptied on purpose needs the deletion of both files, which the cause says. The first start after the upgrade has no record yet, so the volume must be mounted then.
