# core6-02: a start on another member's `data/` overwrote its write-ahead log

- **Found by:** an independent test of the core, by a model.
- **How it showed:** two of four servers ran for 5 s with exchanged volumes. On their own volumes they then reported `too_many_lost_disks`.
- **Cause:** `data/` named only the federation. Records with another server's salt look like free space.
- **Fix:** `data/owner` identifies the member, and another one refuses the directory before any write. A directory gets the file when this release first opens it.
- **Test:** `a_server_refuses_the_data_directory_of_another_member`.
- **Rerun:** the wrong starts fail, and the servers recover on their own volumes.
- **Cost:** a server that is seeded with a copy of a peer needs that file deleted.

The fix was corrected in fixtest18-01.
