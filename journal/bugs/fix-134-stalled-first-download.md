# fix-134: a stalled first download of the chain blocked `submit` (partly open)

- **Found by:** an independent test of the fix of [client-50](client-50-every-server-sends-the-chain.md), by a model.
- **Symptom:** on the minimum link, a nearby liar answered the poll first and sent no chain. `submit` and TypeScript's lookups failed after 15 s.
- **Cause:** the honest servers waited for that download for four times the duration of their checkpoint requests, which is over 8 s.
- **Fix:** they wait for the second half of that time only if a transition has arrived in the first. Bytes do not count, because a liar can send any.
- **Test:** "a stalled first download of the chain holds the others for less than a slow one". Its twin is in `client_answers`.
- **Rerun:** the lookup takes 7.5 s. `submit` saves after 14.7 s, which is close to its timeout; release 0.4.0 needs 8 s.
- **Cost:** if the first transition takes longer than that half, all servers send it at once.
- **Open:** with a chain of several transitions, a liar can send the first one and then stall, as an honest server on a slow link would. The others then wait as before. Expected to fail: the end of that test in TypeScript.
