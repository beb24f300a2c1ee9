# fixtest13-03: a restart of the only holder of a hidden chain paused commits

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** six processes had round trips of 250 to 400 ms, and one ran `reveal-to-one`. After a restart of the one honest holder of its vertices, events paused for 6.7 to 7.7 s. Two further runs paused for 13.6 and 15.2 s.
- **Cause:** a restarted server has no reports, so it avoids no author, and its first vertex references the whole hidden chain. Its peers fetched that chain at one round for each round trip, as in [fixtest11-01](fixtest11-01-absence-beside-a-hidden-chain.md).
- **Fix:** they request the chain. The request goes to a source other than its author if there is one, and to the next source if no reply arrives.
- **Failed attempt:** the first version sent one request, to whichever source got the request for the slot. During a stall that could be the liar, and 3 of 6 runs on five or six processes still had a p99 of 10 to 16 s.
- **Tests:** `distance::an_event_takes_under_5_seconds_while_the_sole_holder_of_a_hidden_chain_restarts`, whose event took 18.5 s, and `synchronization::each_source_of_a_hidden_chain_is_asked_for_it_once_and_its_author_last`.
- **Rerun:** an immediate restart paused the six processes for 1.8 s in both runs, and no event took over 4.7 s. An absence of 1.2 s paused five or six for 2.6 to 3.8 s in six runs. The slowest events took 5.5 to 6.2 s, including that absence, during which more than `f` servers were faulty.
- **Cost:** that of fixtest11-01.
