# doc-12: commits pause while every server fetches each other's twins (open)

- **Found by:** a model that read [the guarantees](../../docs/guarantees.md).
- **Cause:** `f` liars give each honest server its own versions. If those are referenced before a version check finds them, every server fetches `2f * f` twins, once for each exclusion.
- **Test:** `latency_limits::commits_take_under_5_seconds_when_each_server_gets_its_own_twins_beside_version_checks` is expected to fail. X7 is the same without version checks.

| The model of 34 servers, p99 | 1.4 Mbit/s, which corresponds to 200 at 400 servers | 0.7 Mbit/s |
|---|---|---|
| `equivocate-per-server` | 2.2 s | 5.7 s |
| With `wide-vertices` | 3.5 s | 8.3, 9.4 and 18 s in three seeds |

These liars do not time their vertices to the proposals, so the test needs the slower links.
