# fixtest11-01: a short absence beside a hidden chain pauses commits (open)

- **Found by:** an independent test of the fix of [core4-01](core4-01-sole-holder-ends-its-wait.md), by a model. The program before that fix behaves alike.
- **How it showed:** four processes had one-way delays of 64 to 130 ms, and one ran `reveal-to-one`. After a pause of 1.2 s or a restart of an honest server, events took 6 to 10 s, and after a cut link up to 12 s. With a `gc_depth` of 200, rounds stopped for 16 s. With the liar down instead, the pause and the restarts gave 2.2 s.
- **Cause, by reading:** the sole holder's wait ends, and it references a hidden chain of `gc_depth` rounds. A vertex has at most `4n` edges, so its peers fetch the rest one round at a time. Simulated pauses fit that: 2, 4 and 5 s at delays of 50, 100 and 130 ms.
- **No fix was attempted.** The peers could fetch an author's chain many rounds at a time, as they do for twins.
- **Test:** expected to fail: `distance::a_short_absence_beside_a_hidden_chain_pauses_commits_for_under_5_seconds`.
