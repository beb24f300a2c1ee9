# client-39: a liar strips a receipt's order, or replays a voided change (partly open)

- **Found by:** a model that read the clients.
- **Symptom:** a lookup returned an erased event's receipt without its `order`, which verifies offline only with `--allow-withheld`.
- **Cause:** the liar proves the order in a separate reply, under another certificate, so the client accepted the stub and could not attach the proof.
- **Fix:** a receipt of an erased body without its enacted order is used only if no other server sends a whole one.
- **Test:** `a_receipt_without_its_order_is_used_only_if_no_server_sends_that` in `client_answers`, and its twin in TypeScript.
- **Cost:** such a lookup asks further servers, and can wait for a frozen one.

**Open.** A resume has voided a change of most members, and a liar replays that transition to a new client, which then stops.
The client receives the same bytes if the change is real, the one server is its only informed member, and the others are retired founders that have resumed from snapshots.
Following the majority would accept their receipts ([user-15](user-15-receipt-of-retired-founders.md)), and following the transition would accept void ones. Stopping is the only answer that is wrong in neither case.
Expected to fail: "one server's replay of a voided change of most members does not stop a new client".
