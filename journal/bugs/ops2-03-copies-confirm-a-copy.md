# ops2-03: older copies confirmed a newer one

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** three servers started on backups of different ages. The newest one ended its handshake and renewed its stamp, although no peer signed.
- **Cause:** a vertex above a peer's reported round counted as proof that the peer signs. The newer copy has such vertices on its disk.
- **Fix:** a copy counts only replies that say that the peer signs. It repeats its request until then.
- **Test:** `disk_copies::vertices_that_older_copies_have_lost_do_not_confirm_a_copy`.
- **Cost:** a copy that starts together with its peers, while a server is absent, can wait one more stall timeout.
- **The first case, rerun:** all three copies keep `recovering_disk`, and renew no stamp.
