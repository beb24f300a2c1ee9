# fix-84: `submit` failed on a slow link before its timeout

- **Found by:** an independent test by a model. 0.4.0 has it too.
- **How it showed:** without `--genesis`, at 200 B/s and with a timeout of 100 s, `submit` failed after 19 s with one listed server, and after 100 s with four.
- **Causes:** the server's idle timeout closed the connection while the link still delivered the genesis, and the next request used it. That race also failed `a_command_waits_for_a_slow_link_as_long_as_its_timeout_allows` once. All listed servers were asked after 1 s. The reply had to keep the minimum rate.
- **Fix:** the Rust client repeats a `GET` once if its connection breaks before the headers. The first server that sends headers has the link for a third of the timeout, and no minimum rate within the timeout. The two cases now take 31 s and 58 s.
- **Tests:** `a_read_is_repeated_once_if_its_connection_closes_without_a_reply` and `a_genesis_below_the_minimum_rate_is_fetched_once_and_a_stalled_one_is_replaced` in `client_answers`.
- **Cost:** a server that stalls within the genesis delays a command by a third of its timeout, instead of 1 s.
