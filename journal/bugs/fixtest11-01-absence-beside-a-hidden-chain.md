# fixtest11-01: a short absence beside a hidden chain paused commits (partly open)

- **Found by:** an independent test of the fix of [core4-01](core4-01-sole-holder-ends-its-wait.md), by a model.
- **How it showed:** four processes had one-way delays of 64 to 130 ms, and one ran `reveal-to-one`. After a pause of 1.2 s or a restart of an honest server, events took 6 to 10 s, and after a cut link up to 12 s. With a `gc_depth` of 200, rounds stopped for 16 s.
- **Cause:** a regression of the fix of [K23](K23-reveal-to-one.md), whose lower threshold made four servers avoid the liar, so that a hidden chain of `gc_depth` rounds grew. By reading, the holder references it when its wait ends. A vertex has at most `4n` edges, so the peers fetch the rest one round at a time. Simulated pauses fit that: 2, 4 and 5 s at delays of 50, 100 and 130 ms.
- **Fix:** the lower threshold is undone.
- **Test:** `distance::a_restart_beside_one_liar_that_hides_its_vertices_pauses_commits_for_under_5_seconds`. Its case paused for 7.35 s, and now for 1.6 s.
- **The first case, rerun twice:** at most 1.7 s after the pause, and 5.1 s after a restart of the holder, where it was 10 s. The case of core4-01 has at most 1.8 s. The cut link was not rerun.
- **Open:** that 5.1 s, and the serial fetch where the liar is avoided. Five simulated servers with a one-way delay of 200 ms pause for 5.1 s, and 6 to 13 servers for 1.6 to 3.1 s. The peers could fetch an author's chain many rounds at a time, as they do for twins; that was not attempted. Expected to fail: `distance::a_restart_beside_a_hidden_chain_pauses_commits_for_under_5_seconds`.
- **Cost:** K23's case of four servers is open again.
