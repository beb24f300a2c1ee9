# client3-05: after one pause of the honest server, a liar made events expire for 30 s

Found by an independent test of the Rust client, by a model, with a replay window of 20. It was a regression from client2-01.

**Cause.** A server that had missed one poll was not awaited for 30 s, and could clear that mark only by replying before the liar. One failed request left the liar's old certificate alone too.

**Fix.** A task asks the silent server until it replies, and then clears the mark. A failed request is repeated once. The client keeps the highest position that it has verified, receipts included.

**Test.** `client_faults::a_liar_cannot_lower_the_position_after_a_fault_of_the_honest_server`.

**Cost.** One request a second to a listed server that is down, while the client signs and fewer than `f + 1` servers reply. The first signature after its failure takes 250 ms longer.
