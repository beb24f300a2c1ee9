# client-14: a mirror kept serving a pruned stub after its order was cancelled

- **Found by:** an independent test by a model.
- **Symptom:** a mirror served the stub of a pruned position until a restart, if one client had read it while the order was approved. The same happened after `erase --undo` on its upstream servers.
- **Cause:** the cache of old stripes checked only the seal, although a mirror's stripe can lack bodies.
- **Fix:** a stripe that is not canonical is reused only while the log's body revision is that of its fetch, and for at most 2 s, because an upstream server announces no undo. Streams share no chunk with such a stub.
- **Test:** `a_mirror_serves_a_pruned_stub_only_while_both_upstreams_lack_that_body`.
- **Cost:** a mirror fetches such a stripe again every 2 s while clients read it, within `history_bytes_per_second`.
