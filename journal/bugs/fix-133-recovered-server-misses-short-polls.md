# fix-133: TypeScript ignored a recovered, distant server for 30 s

- **Found by:** an independent test of the clients' polls, by a model.
- **Symptom:** a member with a round trip of 600 ms missed one poll. For 30 s after its return, each lookup returned a cut-off mirror's void receipt.
- **Cause:** a poll cancelled the request to such a server after 1 s. That closed its connection, so it could never answer in time.
- **Fix:** the request always gets the poll timeout, so a late reply ends the exemption. The poll waits for it unless another server is `current`. Rust already probes such a server.
- **Test:** "a distant member that has missed a poll outdates a void epoch in the next one".
- **Cost:** while no listed server is `current`, a silent one delays each poll by 3 s instead of 1 s. Beside an outdated server that calls itself `current`, the first poll after the return can still miss it.
