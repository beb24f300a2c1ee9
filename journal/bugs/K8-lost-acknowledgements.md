# K8: a recovered server was `current` although it had lost acknowledged batches

- **Found by:** a reading of the code, by a model.
- **How it showed:** only by reading: 101 wipes in turn did not lose a batch.
- **Cause:** `current` needed only a served vertex, while batches of the last `gc_depth` rounds could still be ordered on lost acknowledgements.
- **Fix:** after a disk loss a server reports `recovering_disk`, and is not `current`, until its certified GC round has reached its signing floor.
- **Test:** `a_wiped_server_is_current_only_after_its_lost_acknowledgements_have_expired`.
- **Cost:** `current` comes about `gc_depth` rounds later after a disk loss: 8 s at 200 ms a round. Submissions are admitted meanwhile.
