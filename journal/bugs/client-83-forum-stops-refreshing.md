# client-83: after a rollback, the forum kept erased bodies

- **Found by:** an independent test of the forum, by a model.
- **Symptom:** the forum rebuilt its database, but still showed a body 30 refresh intervals after all its servers had erased it.
- **Cause:** a pass of `refreshBodies` started during the outage, with the void last position. It had delivered nothing, so it got no rollback error, and waited for positions that no longer existed.
- **Fix:** the rebuild aborts the open pass.
- **Test:** "a rollback rebuilds the database, and bodies are refreshed after it".
- **Cost:** none.
