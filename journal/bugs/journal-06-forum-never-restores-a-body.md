# journal-06: the forum never showed a body again

- **Found by:** a review of the project's journal by a model.
- **Symptom:** after a cancelled order or `erase --undo`, the forum kept the stub until its database was deleted.
- **Cause:** it read each entry once, and no entry announces that a body has returned.
- **Fix:** it reads its log again in passes. It records each order, and restores a target only if the verified chain has a later change of the policy and the order was not enacted, so a server that is behind cannot return an ordered body. The first attempt took that chain from the client, which reads it only when the signers change.
- **Test:** `a body leaves after all servers have erased it, and returns after its order is cancelled`.
- **Cost:** one read of the log for each pass. A database without the table `orders` is rebuilt once.
