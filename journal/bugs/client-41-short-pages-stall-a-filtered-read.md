# client-41: one liar's late, short pages stalled a filtered read

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** a liar answered after 0.93 s with one position. `tail --account` did not reach position 30,001 in 60 s.
- **Cause:** the hedge returned any page, and ended the honest request that had just started. A witness of 1,000 positions sufficed. In Rust, late servers sorted behind the liar despite the rotation. A scan that followed a wait for a witness never grew its pages.
- **Fix:** a request that started just before the hedge gets its own delay, once a page. A server that examines under half of what another does is asked last. A witness must match the 10,000 positions of a scan. A page's size follows the duration of its own request. With two servers listed, the script now takes 10 s in Rust and 15 s in TypeScript, on two busy cores.
- **Rejected:** requiring half of the longest reply. A liar could inflate that, and make every page ask all servers.
- **Test:** `later_reads_replace_a_witness_whose_page_was_short` and `short_pages_that_arrive_just_before_the_hedge_do_not_prolong_a_read` in `client_answers`, and its twin in TypeScript.
- **Cost:** a short page beside a frozen server can take 2 s instead of 1 s. With only `f + 1` servers listed, a liar can still force a scan.
