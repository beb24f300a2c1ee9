# client-52: a new client counted absences and refusals with the `f` of the genesis

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** after growth from 4 to 7 members, two liars made `fetchEvent` and `fetchAccount` report saved values as absent, and `submit --event` exit with 3.
- **Cause:** only positive answers waited for the poll that raises `f`. Retired founders, and servers of a void epoch, also counted as witnesses, although the same poll had exposed them.
- **Fix:** an absence or a final refusal waits for the poll, while the lookup asks further servers. A server whose last checkpoint has retired signers or an earlier epoch does not count, and none does while [credible claims](client-49-chain-outlasts-the-poll.md) leave `f` unknown.
- **Test:** `absences_and_refusals_count_only_after_a_poll_and_not_from_outdated_servers` in `client_answers`, and its twin in `polls.test.ts`. The TypeScript client ends no submission at `f + 1` refusals.
- **Cost:** the lookup of an absent account starts a poll. Beside a frozen server, a new client's first absence or refusal takes 3 s.
