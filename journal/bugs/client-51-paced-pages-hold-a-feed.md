# client-51: one server held a feed at 80 kB/s

- **Found by:** a review of the clients, and an independent test, both by models.
- **Symptom:** a server sent each full page in 0.8 s. No other was asked, and 1,400 of 5,000 posts arrived in 20 s.
- **Cause:** every full page postpones the hedge, and a feed cannot tell a slow server from a slow link without asking another.
- **Fix:** after 3 s of such pages, the next request also goes to the next server in turn, and the slower one stops. The interval doubles up to 30 s while no page is fast. The script now reads all posts after five pages of that server.
- **Rejected:** handing the next request to another server without a race, which costs a hedge delay at each frozen one. A hedge to `f` servers, whose pages would all grow to 2 MiB.
- **Test:** `a_server_whose_full_pages_arrive_just_before_the_hedge_is_raced_by_another` in `client_answers`, and its twin in TypeScript. `races_become_rare_until_a_page_is_fast`.
- **Cost:** on a link whose pages take 0.25 to 1 s, one duplicate page for each interval: at most 3% once that is 30 s (calculated).
