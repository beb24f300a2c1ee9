# history/06: An exclusion that had ended started again

Found by an independent test of client histories, by a model: a server that had lost its disk got an old proof against itself, and refused submissions for another 4,096 rounds.

**Cause.** An exclusion counted from the round in which the proof arrived, and any proof was new to a server without a record. Twins from a later round of the same incident also counted as a second offence.

**Fix.** An exclusion counts from the round of the twins. A proof is ignored if its exclusion has ended, or if its round is below the end of the previous one. The round of arrival, which scores use, is kept in memory.

**Tests.** `authors::an_exclusion_counts_from_the_round_of_its_proof` and `only_twins_after_an_exclusion_are_a_second_offence`.

**Rerun.** The server kept saving events, in two of two runs.

**Cost.** None. The stored record is unchanged.
