# fix-141: a client counted an unreachable server as `current`

- **Found by:** an independent test by a model, of the fix of [fix-132](fix-132-expired-claim-is-never-proven.md). Release 0.4.0 has the effect too.
- **How it showed:** a long-lived TypeScript client kept accepting a cut-off mirror's void receipt, although an informed member had returned from an outage.
- **Cause:** an expired claim is reopened only while no server is `current`, and a lost server's last reply counted for ever.
- **Fix:** in both clients, a failed request for a checkpoint ends that state.
- **Cost:** while all `current` servers fail, polls take the longer waits.
- **Test:** `a server that has become unreachable does not count as current`. The Rust client's change has no test.
