# client-44: a witness's forged log size failed TypeScript reads at the end of the log

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** every call threw "the pages end before a certified position".
- **Cause:** a witness's certificate was verified only if its commit index was newer, but its `log_size` was used.
- **Fix:** it is also verified if its log is longer than the known one.
- **Test:** "a witness's forged log size does not fail a read at the end of the log".
- **Cost:** none for honest servers.
