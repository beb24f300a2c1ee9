# ops2-04: the installation steps made a new home a copy

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** three of four founders moved their homes to another file system, and did not commit without the fourth.
- **Cause:** such a move is a copy followed by a deletion, and only the operator knows that the original is gone.
- **Fix:** the steps in `docs/operations.md` delete the stamps after the move. Without that step, the founders need the answers of all servers ([core2-03](core2-03-moved-servers-wait.md)).
- **Test:** `moved_homes::servers_that_are_moved_as_documented_commit_beside_an_absent_one` and `copies_from_before_the_first_start_found_a_log_unless_their_homes_have_run`.
