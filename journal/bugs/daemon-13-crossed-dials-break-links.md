# daemon/13: distant servers that dialled each other kept breaking their link

- **Found by:** one failure of `servers_restart_and_commit_with_a_one_way_delay_of_1600_ms`. It was a regression from daemon/02.
- **How it showed:** a server had two of its links for 3 s in every 11 s, and never got an entry.
- **Cause:** once the peer's dial had formed a link, the own slow attempt was dropped. If its hello was already sent, the peer replaced the working link with that attempt, and both ends dialled again.
- **Fix:** a slow attempt that is connected runs to its end beside a live link. Both ends then keep the connection of the higher rank.
- **Tests:** `dial::tests::a_slow_handshake_completes_although_the_peer_has_formed_a_link` and `a_hung_handshake_does_not_delay_the_dial_after_a_lost_link`.
- **Cost:** while such an attempt hangs, a lost link is noticed up to 250 ms later.

Ten processes that start together, one run each. All links together have 90 ends.

| One-way delay | Before: ends after 10, 50 and 90 s; connections in all | After |
|---|---|---|
| 800 ms | 34, 88, 90; 561 | 90, 90, 90; 138 |
| 1,600 ms | 38, 63, 63; 516 | 90, 90, 90; 136 |
